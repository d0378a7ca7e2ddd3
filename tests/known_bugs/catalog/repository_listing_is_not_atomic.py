"""A rename is atomic, and each listing is one linearizable, atomic and complete view.

Trigger: one client renames a repository repeatedly, while another lists the repositories of its owner in one
page. The owner has exactly one repository at every moment. No fault is injected.
Control: the listings run between the renames.

Expected: every listing has exactly one name.
Actual: listings have no name, or two.
"""

import collections
import threading
import time

from catalog_support import IS_CONTROL, KeepAliveClient
from support import Cluster, Verdict, run_test

RENAME_COUNT = 40


def test_listings(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/app-0")
    listings, is_finished = [], threading.Event()

    def list_repositories(client: KeepAliveClient) -> None:
        status, body = client.call_api("GET", "repos/acme")
        if status == 200:
            assert body["next_start_after"] is None, f"body={body}"
            listings.append(body["repositories"])

    def run_listings(node: str) -> None:
        client = KeepAliveClient(cluster, node)
        while not is_finished.is_set():
            list_repositories(client)

    threads = [threading.Thread(target=run_listings, args=(node,)) for node in ("west-1", "far-1") if not IS_CONTROL]
    for thread in threads:
        thread.start()
    try:
        client = KeepAliveClient(cluster, "east-1")
        for index in range(RENAME_COUNT):
            status, body = client.call_api("POST", f"repos/acme/app-{index}/rename", {"name": f"acme/app-{index + 1}"})
            assert status == 200, f"rename: status={status}, body={body}"
            list_repositories(KeepAliveClient(cluster, "far-1"))
            time.sleep(0.1)
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()
    length_counts = dict(collections.Counter(len(listing) for listing in listings))
    return set(length_counts) == {1}, f"{RENAME_COUNT} renames; listing count by number of names={length_counts}"


run_test(test_listings)

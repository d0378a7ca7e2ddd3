"""The oid that a landing returns is in neither the ref history nor the events, unless it ends its batch (P55, P119).

Trigger: 16 changes with one token land concurrently, so several share a batch. No fault.
Expected: the history lists each acknowledged write, and a consumer gets an event for each.
Actual: a batch has one entry and one event, with its last oid. `landings` is absent, because the token is the same.
With --control, the changes land one after the other.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL, MAIN, REPOSITORY, build_commit_request, call_until_answered
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, run_test

CHANGE_COUNT = 16


def test_batch(cluster: Cluster) -> Verdict:
    def call_route(method: str, route: str, body: object = None) -> dict:
        status, response = call_until_answered(cluster, "east-1", method, f"repos/{REPOSITORY}/{route}", body)
        assert status in (200, 201), f"{method} {route}: status={status}, body={response}"
        return response

    def create_source(index: int) -> str:
        changes = [{"path": f"file-{index}", "content": "content"}]
        return call_route("POST", "commits", build_commit_request(f"refs/heads/source-{index}", None, "", parent_oid=base_oid, changes=changes))["oid"]

    cluster.create_repository(REPOSITORY)
    base_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    source_oids = [create_source(index) for index in range(CHANGE_COUNT)]
    page, events = {"next_cursor": call_route("GET", "events")["next_cursor"]}, []
    with ThreadPoolExecutor(1 if IS_CONTROL else CHANGE_COUNT) as executor:
        landed_oids = list(executor.map(lambda oid: call_route("POST", "merges", {"target": MAIN, "source_oid": oid})["oid"], source_oids))
    while not page.get("is_end"):
        page = call_route("GET", f"events?cursor={page['next_cursor']}")
        events += page["events"]
    history = call_route("GET", f"history/{MAIN}")
    history_count, event_count = (sum(oid in json.dumps(value) for oid in landed_oids) for value in (history, events))
    return history_count == event_count == CHANGE_COUNT, f"of {CHANGE_COUNT} acknowledged oids, the history has {history_count}, and the events {event_count}"


run_test(test_batch, *CLUSTER_OPTIONS, "--near-rtt", "20ms")

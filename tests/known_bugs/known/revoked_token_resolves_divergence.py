"""The resolution of a divergence takes effect after the revocation of its token was acknowledged.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: replicas of release 0.1.0 have diverged in a repository with 80,000 refs, which makes its resolution slow. A second admin
token requests it, and is revoked (204) while all five replicas still report the divergence.
Expected: the divergence remains, because the resolution had changed nothing before the revocation.
With --control the revocation precedes the request.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, check_program, create_commit, start_old_release, update_refs,
    upgrade_cluster, write_through_two_majorities,
)
from support import Cluster, Verdict, run_test, wait_until

KEPT_NODE, BATCH_COUNT, BATCH_LENGTH = "west-2", 16, 5000


def test_resolution(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    base, first, second = (create_commit(cluster, "east-1", f"refs/heads/{name}", None, name) for name in ["base", "A", "B"])
    update_refs(cluster, "east-1", [(MAIN, None, base)])
    for batch in range(BATCH_COUNT):
        update_refs(cluster, "east-1", [(f"refs/tags/{batch}/{index}", None, base) for index in range(BATCH_LENGTH)])
    write_through_two_majorities(cluster, [[(MAIN, base, first)]], [[(MAIN, base, second)]])
    upgrade_cluster(cluster)

    def find_divergence_id() -> str | None:
        divergences = call_until_answered(cluster, "east-1", "GET", "cluster/divergences")[1]["divergences"]
        return next((item["id"] for item in divergences if len(item["replicas"]) == 5), None)

    def revoke_token() -> None:
        status, body = cluster.call_api("east-1", "POST", "tokens/revoke", {"token": token})
        assert status == 204, f"revocation: status={status}, body={body}"

    assert wait_until(find_divergence_id, 30), "no divergence is reported after 30 s"
    request = {"id": find_divergence_id(), "keep": KEPT_NODE, "related_refs": "keep"}
    token = check_program(cluster.binary, "keys", "admin-token", "--file", cluster.directory / "keys/token-keys.toml")
    if IS_CONTROL:
        revoke_token()
    with ThreadPoolExecutor(1) as executor:
        resolution = executor.submit(cluster.call_api, "east-1", "POST", "cluster/divergences/resolve", request, token)
        time.sleep(0.1)
        revoke_token()
        if not find_divergence_id():
            return True, "the resolution has preceded the revocation"
        status = resolution.result()[0]
    is_resolved = wait_until(lambda: cluster.read_main("east-1", REPOSITORY)[0] == 200, 5)
    return not is_resolved, f"after the revocation (204): status of the resolution={status}, is_resolved={is_resolved}"


run_test(test_resolution, *THREAD_OPTIONS)

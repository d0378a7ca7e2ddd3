"""One push of 120,000 commits makes the branch reject each change with an older base, through the memory of the index of changed paths.

It has commits that alternate between two trees of 28 files. With --control, the trees differ in one file.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from branch_support import Project
from landing_support import IS_CONTROL, MAIN, REPOSITORY
from support import Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, run_test

COMMIT_COUNT = 120_000


def run_scenario(cluster: Cluster) -> Verdict:
    project = Project(cluster, {"readme": "1\n"})
    source_oid = project.commit_files("Add notes", {"notes": "1\n"})
    objects, roots = [("blob", b"0\n"), ("blob", b"1\n")], []
    blob_oids = [compute_oid(*item) for item in objects]
    for side in (0, 1):
        entries = (encode_tree_entry("100644", f"{index:04}", blob_oids[0 if IS_CONTROL and index else side]) for index in range(28))
        objects.append(("tree", b"".join(entries)))
        root = encode_tree_entry("40000", "data", compute_oid(*objects[-1])) + encode_tree_entry("100644", "readme", blob_oids[1])
        objects.append(("tree", root))
        roots.append(compute_oid("tree", root))
    tip_oid = project.base_oid
    for index in range(COMMIT_COUNT):
        objects.append(("commit", encode_commit(roots[index % 2], [tip_oid], "Regenerate")))
        tip_oid = compute_oid(*objects[-1])
    pack = PackEncoder()
    for item in objects:
        pack.add_object(*item)
    request = encode_push(MAIN, project.base_oid, tip_oid, pack.finish_pack())
    report = cluster.push_pack("east-1", REPOSITORY, cluster.issue_token(REPOSITORY, [MAIN]), request)
    assert cluster.read_main("east-1", REPOSITORY)[1] == tip_oid, f"{MAIN} has not moved: report={report!r}"
    status, body = project.try_landing(source_oid)
    if status == 201:
        return True, "a change of one other file has landed"
    # The repetition waits for memory, and a change that starts at the tip waits behind it.
    request = {"target": MAIN, "source_oid": tip_oid, "dry_run": True}
    with ThreadPoolExecutor(1) as pool:
        repetition, max_wait_seconds = pool.submit(lambda: [project.try_landing(source_oid)[0] for _ in range(2)]), 0.0
        while not repetition.done():
            start_time = time.monotonic()
            cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/merges", request, project.token)
            max_wait_seconds = max(max_wait_seconds, time.monotonic() - start_time)
            time.sleep(0.5)
    message = f"status={status}, body={body}, repetitions={repetition.result()}; a dry run at the tip has waited {max_wait_seconds:.0f} s"
    return status == 503 and 201 in repetition.result(), f"a change of one other file: {message}"


run_test(run_scenario, "--set", "limits.memory_budget=256MiB")

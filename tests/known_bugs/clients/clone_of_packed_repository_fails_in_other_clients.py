"""The pack of a clone must have no ref deltas if the client has requested `ofs-delta`.

Trigger: a repository reaches 4,096 objects and is packed, and two branches then change one file.
Expected: a full clone has only offset deltas, as from stock Git's server.
Actual: it has ref deltas whose bases are in the same pack. Git and gitoxide 0.92 accept that. gitoxide 0.85 fails with
`PackEntryDecode(NotFound ...)`, and go-git 5.14 with "reference delta not found".
Control: the same history with 100 files instead of 4,200, which is not packed.
"""

import sys
import time

from clients_support import create_bare_repository, create_commit, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
PACKING_WAIT_SECONDS = 15
REF_DELTA_TYPE = 7


def test_clone(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, clone = create_bare_repository(cluster.root_directory / "source.git"), cluster.root_directory / "clone.git"
    url = f"http://admin:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"

    def push_commit(branch: str, parent_oids: list[str], files: dict[str, str]) -> str:
        oid = create_commit(source, branch, parent_oids, files)
        run_git(source, "push", url, branch)
        return oid

    text = "".join(f"line {index * index * 7919}\n" for index in range(200))
    first_oid = push_commit("main", [], {"README": text})
    second_oid = push_commit("main", [first_oid], {"README": text + "2\n"})
    third_oid = push_commit("main", [second_oid], {"README": text + "2\n3\n"})
    file_count = 100 if "--control" in sys.argv else 4200
    large_oid = push_commit("main", [third_oid], {f"d{index % 64}/f{index}": str(index) for index in range(file_count)})
    time.sleep(PACKING_WAIT_SECONDS)
    push_commit("topic", [second_oid], {"README": text + "2\ntopic\n"})
    push_commit("main", [large_oid], {"README": text + "2\n3\n4\n"})

    run_git(source, "clone", "--bare", url, clone)
    [pack_path] = clone.glob("objects/pack/*.pack")
    rows = [line.split() for line in run_git(clone, "verify-pack", "--verbose", pack_path).stdout.splitlines()]
    offsets, pack = [int(row[4]) for row in rows if len(row[0]) == 40], pack_path.read_bytes()
    ref_delta_count = sum(pack[offset] >> 4 & 7 == REF_DELTA_TYPE for offset in offsets)
    return ref_delta_count == 0, f"object_count={len(offsets)}, ref_delta_count={ref_delta_count}"


run_test(test_clone)

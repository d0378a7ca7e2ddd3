"""A data directory of a later format must stay unchanged, whatever its subdirectories are.

Trigger: a stopped node's directory gets a valid `FORMAT` file with version 1000, and its `index/` another name, as after
the rollback of a release with another layout. With `--control`, `index/` keeps its name.

Expected: the node exits, and every file remains.
Actual: the node tests for its subdirectories before it reads the version. It calls the directory corrupt, moves it to
`damaged-TIME`, rebuilds, and then deletes the moved files.
"""

import hashlib
import struct
import zlib
from pathlib import Path

from durability_support import IS_CONTROL, get_data_directory, list_stopped_nodes
from support import Cluster, Verdict, run_test, wait_until

NODE, MAGIC_SIZE, FORMAT_VERSION = "west-1", len("refquorum"), 1000


def hash_files(directory: Path) -> dict[Path, bytes]:
    return {path: hashlib.sha1(path.read_bytes()).digest() for path in directory.rglob("*") if path.is_file()}


def test_unsupported_format(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/app")
    cluster.commit_file(NODE, "acme/app", None, "file", "1")
    cluster.kill_nodes([NODE])
    directory = get_data_directory(cluster, NODE)
    content = (directory / "FORMAT").read_bytes()[:-4]
    content = content[:MAGIC_SIZE] + struct.pack("<H", FORMAT_VERSION) + content[MAGIC_SIZE + 2 :]
    (directory / "FORMAT").write_bytes(content + struct.pack("<I", zlib.crc32(content)))
    if not IS_CONTROL:
        (directory / "index").rename(directory / "index-v2")
    expected_hashes = hash_files(directory)

    cluster.start_nodes([NODE])
    has_exited = wait_until(lambda: NODE in list_stopped_nodes(cluster), 10)
    if not has_exited:
        cluster.kill_nodes([NODE])
    actual_hashes = hash_files(directory)
    changed_count = sum(actual_hashes.get(path) != value for path, value in expected_hashes.items())
    return has_exited and changed_count == 0, f"exited={has_exited}, changed or deleted files={changed_count}"


run_test(test_unsupported_format)

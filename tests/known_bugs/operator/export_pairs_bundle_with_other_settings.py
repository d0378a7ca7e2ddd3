"""`repo export` stores the bundle of one repository with the settings of another, if the name changes its owner.

Trigger: two renames replace a SHA-1 repository by its SHA-256 conversion, after the export has read the settings and
before it clones. A TCP relay delays the clone's first request until the renames are done.
Expected: the export's files describe one of the two repositories, or the export fails.
Actual: it exits with 0, with a SHA-256 bundle and the settings of the SHA-1 repository. The restore fails. If only the
default branches differ, the restore succeeds with the wrong one.
With --control the renames precede the export.
"""

import select
import socket
import threading

from operator_support import IS_CONTROL, check_admin, describe_result, run_admin, start_second_cluster
from support import Cluster, Verdict, run_test


def test_replacement_during_export(cluster: Cluster) -> Verdict:
    for repository, object_format in [("acme/app", "sha1"), ("acme/app-new", "sha256")]:
        check_admin(cluster, "repo", "create", repository, "--object-format", object_format)
        cluster.commit_file("east-1", repository, None, "file", "1")
    renames = [("acme/app", "acme/app-old"), ("acme/app-new", "acme/app")]
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), cluster.addresses["east-1"].split(":")

    def rename_repositories() -> None:
        while renames:
            name, new_name = renames.pop(0)
            assert cluster.call_api("east-1", "POST", f"repos/{name}/rename", {"name": new_name})[0] == 200

    def relay_bytes(client: socket.socket) -> None:
        with client, socket.create_connection((host, int(port))) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                if source is client and b"/info/refs" in data:
                    rename_repositories()
                (server if source is client else client).sendall(data)

    def accept_connections() -> None:
        while True:
            threading.Thread(target=relay_bytes, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    cluster.addresses["relay"] = f"127.0.0.1:{listener.getsockname()[1]}"
    if IS_CONTROL:
        rename_repositories()
    export_directory = cluster.root_directory / "backup"
    export_result = run_admin(cluster, "repo", "export", export_directory, "acme/app", node="relay")
    assert not renames, "the export has not cloned through the relay"
    new_cluster = start_second_cluster(cluster)
    try:
        restore_result = run_admin(new_cluster, "repo", "restore", export_directory)
    finally:
        new_cluster.stop_cluster()
    return export_result.returncode != 0 or restore_result.returncode == 0, (
        f"export: {describe_result(export_result)}; restore: {describe_result(restore_result)}"
    )


run_test(test_replacement_during_export, "--set", "worker_threads=2")

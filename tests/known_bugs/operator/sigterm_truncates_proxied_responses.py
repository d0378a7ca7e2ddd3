"""A node that gets SIGTERM exits before the responses that it serves for other nodes have been delivered.

Trigger: the cluster has six nodes, so one of them proxies the repository. Clients of that node run `git clone` and
read a 12 MB file, at 3 MB/s each, which takes four seconds. One second after they start, a replica gets SIGTERM. This
is repeated for both replicas of the site, as in a rolling restart. The clients' node keeps running.
Expected: both transfers complete.
Actual: the replica exits within a second, with status 0. Git fails with an incomplete pack, and the file is cut off.
With --control the clients call the replica that gets SIGTERM directly, and it finishes both transfers.
"""

import http.client
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from operator_support import IS_CONTROL, create_source, get_git_url, run_git, run_program
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
FILE_SIZE = 12_000_000
BYTES_PER_SECOND = 3_000_000


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        destination.close()


def start_rate_limiter(address: str) -> str:
    """Returns the address of a TCP relay to `address` with `BYTES_PER_SECOND` per connection."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for arguments in [(client, server), (server, client)]:
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def test_rolling_restart(cluster: Cluster) -> Verdict:
    nodes = list(cluster.addresses)
    source = create_source(cluster.root_directory / "source")
    (source / "file").write_bytes(os.urandom(FILE_SIZE))
    run_git(source, "commit", "--all", "--message", "Write a large file")
    cluster.create_repository(REPOSITORY)
    run_git(source, "push", get_git_url(cluster, REPOSITORY), "main")
    replicas = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["replicas"]
    (proxy_node,) = set(nodes) - set(replicas)

    def find_file_error(address: str) -> str:
        connection = http.client.HTTPConnection(address, timeout=40)
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        try:
            connection.request("GET", f"/api/v1/repos/{REPOSITORY}/files/file", headers=headers)
            size = len(connection.getresponse().read())
        except (OSError, http.client.HTTPException) as error:
            return repr(error)
        return "" if size == FILE_SIZE else f"size={size}"

    def find_clone_error(address: str, directory_name: str) -> str:
        url = f"http://git:{cluster.admin_token}@{address}/{REPOSITORY}.git"
        result = run_program("git", "clone", "--quiet", "--bare", url, cluster.root_directory / directory_name)
        return " | ".join(result.stderr.splitlines()[-2:]) if result.returncode else ""

    failures = []
    for replica in [name for name in replicas if name.startswith("east")]:
        assert cluster.wait_until_ready(nodes) and wait_until(lambda: cluster.is_converged(REPOSITORY), 20)
        assert not cluster.find_clone_error(replica, REPOSITORY), f"{replica} does not serve the repository"
        address = start_rate_limiter(cluster.addresses[replica if IS_CONTROL else proxy_node])
        with ThreadPoolExecutor() as executor:
            tasks = [executor.submit(find_file_error, address), executor.submit(find_clone_error, address, replica)]
            time.sleep(1)
            signal_time = time.monotonic()
            os.kill(cluster.get_pids()[replica], signal.SIGTERM)
            assert wait_until(lambda: replica not in cluster.get_pids(), 30), f"{replica} has not exited"
            exit_seconds = time.monotonic() - signal_time
            if errors := [error for task in tasks if (error := task.result())]:
                failures.append(f"{replica} exited {exit_seconds:.1f} s after SIGTERM, errors={errors}")
        cluster.start_nodes([replica])
    return not failures, "; ".join(failures) or "all transfers completed"


run_test(test_rolling_restart, "--sites", "east=3,west=2,far=1", "--set", "worker_threads=2")

"""Behind deploy/haproxy.cfg, a long poll starts its wait again if its node fails.

Trigger: a poll with wait_seconds=8 waits on east-1, which is killed after 6 s.
Expected: it ends after about 8 s, as one that a node proxies does.
Actual: HAProxy sends the same request to the next node, so it ends after 14 s. Its answer is correct.
With --control no node is killed. Needs haproxy and openssl.
"""

import os
import signal
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

from support import NODES, Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv
DEPLOY_OPTIONS = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith("--deploy-directory=")]
DEPLOY_DIRECTORY = Path((DEPLOY_OPTIONS or [os.environ.get("REFQUORUM_TEST_DEPLOY_DIRECTORY", "deploy")])[0])
WAIT_SECONDS = 8


def start_haproxy(cluster: Cluster) -> tuple[subprocess.Popen[bytes], str]:
    """Adds the name git.example.com to the nodes' certificate. Changes only hosts, paths and the choice of a node in the configuration."""
    keys, certificate_file = cluster.directory / "keys", cluster.root_directory / "balancer.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=git.example.com -CA ca.pem -CAkey ca.key"
    command += " -addext subjectAltName=DNS:git.example.com,IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(f"{command} -keyout https.key -out https.crt".split(), cwd=keys, check=True, capture_output=True)
    for pid in cluster.get_pids().values():
        os.kill(pid, signal.SIGHUP)
    certificate_file.write_text((keys / "https.crt").read_text() + (keys / "https.key").read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    text = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("bind :443", f"bind {address}")
    text = text.replace("/etc/refquorum/balancer.pem", str(certificate_file))
    text = text.replace("/etc/ssl/certs/ca-certificates.crt", str(keys / "ca.pem"))
    for node in NODES:
        text = text.replace(f"{node}.example.com:443", cluster.addresses[node])
    text = text.replace("balance leastconn", "balance first")  # Makes the choice of east-1 deterministic.
    (config_file := cluster.root_directory / "haproxy.cfg").write_text(text)
    time.sleep(0.5)
    command_line = ["haproxy", "-db", "-f", str(config_file)]
    return subprocess.Popen(command_line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), address


def test_failover(cluster: Cluster) -> Verdict:
    haproxy, address = start_haproxy(cluster)
    try:
        context = ssl.create_default_context(cafile=cluster.directory / "keys" / "ca.pem")
        context.verify_flags = ssl.VERIFY_DEFAULT

        def open_request(method: str, path: str) -> ssl.SSLSocket:
            host, port = address.split(":")
            connection = context.wrap_socket(socket.create_connection((host, int(port)), 60), server_hostname=host)
            headers = f"Host: {host}\r\nAuthorization: Bearer {cluster.admin_token}\r\nContent-Length: 0\r\nConnection: close"
            connection.sendall(f"{method} /api/v1/repos/acme/app{path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
            return connection

        time.sleep(1)
        assert open_request("PUT", "").recv(12) == b"HTTP/1.1 201", "cannot create the repository"
        start_time, connection = time.monotonic(), open_request("GET", f"/refs/heads/main?wait_seconds={WAIT_SECONDS}")
        time.sleep(WAIT_SECONDS - 2)
        if not IS_CONTROL:
            cluster.kill_nodes(["east-1"])
        status, duration = connection.recv(12)[9:].decode(), time.monotonic() - start_time
        return status == "404" and duration < WAIT_SECONDS + 3, f"status={status} after {duration:.1f} s, wait_seconds={WAIT_SECONDS}"
    finally:
        haproxy.kill()


run_test(test_failover, "--tls", "--set", "worker_threads=2")

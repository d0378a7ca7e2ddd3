"""HAProxy repeats a read that crashes each replica which executes it, until the majority has ended.

Trigger: a preloaded library stands in for a fatal defect of a read: it kills the process that reads stored objects. One
GET of a file goes to deploy/haproxy.cfg with four primary nodes, while all five replicas run.
Expected: one request ends no majority.
Actual: HAProxy sends the GET to another node after each broken connection.
Control: two of the nodes are backups, as in the file. Needs haproxy and openssl.
"""

import contextlib
import http.client
import json
import os
import socket
import ssl
import subprocess
import time
from pathlib import Path

from admitted_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, NodeProcess, compile_library
from support import NODES, Cluster, Verdict, run_test, wait_until

DEPLOY_DIRECTORY = Path(os.environ.get("REFQUORUM_TEST_DEPLOY_DIRECTORY", "deploy"))
FATAL_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *data, size_t length, off64_t offset) {
    char link_path[64], path[4096] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    readlink(link_path, path, sizeof path - 1);
    if (!access(getenv("TRIGGER_FILE"), F_OK) && strstr(path, "/data/") && !strstr(path, "/index/")) raise(SIGKILL);
    return syscall(SYS_pread64, descriptor, data, length, offset);
}
"""


def write_haproxy_config(cluster: Cluster, config_file: Path) -> str:
    """Returns the address of the balancer."""
    keys, certificate_file = cluster.directory / "keys", cluster.root_directory / "balancer.pem"
    certificate_file.write_text((keys / "https.crt").read_text() + (keys / "https.key").read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    text = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("bind :443", f"bind {address}")
    text = text.replace("/etc/refquorum/balancer.pem", str(certificate_file)).replace(" verifyhost git.example.com", "")
    text = text.replace("/etc/ssl/certs/ca-certificates.crt", str(keys / "ca.pem"))
    for node in NODES:
        text = text.replace(f"{node}.example.com:443", cluster.addresses[node])
    config_file.write_text(text if IS_CONTROL else text.replace(" backup", ""))
    return address


def check_majority(cluster: Cluster) -> Verdict:
    context = ssl.create_default_context(cafile=cluster.directory / "keys" / "ca.pem")
    context.verify_flags = ssl.VERIFY_DEFAULT

    def send_request(address: str, method: str, path: str, body: str = "") -> int:
        with contextlib.closing(http.client.HTTPSConnection(address, timeout=60, context=context)) as connection:
            try:
                connection.request(method, path, body, {"Authorization": f"Bearer {cluster.admin_token}"})
                return connection.getresponse().status
            except OSError:
                return 0

    path, node_address = f"/api/v1/repos/{REPOSITORY}", cluster.addresses["east-1"]
    author, changes = {"name": "A", "email": "a@example.com"}, [{"path": "file", "content": "text"}]
    commit = {"ref": MAIN, "old_oid": None, "message": "Add a file", "author": author, "changes": changes}
    assert send_request(node_address, "PUT", path) == 201, "cannot create the repository"
    assert send_request(node_address, "POST", f"{path}/commits", json.dumps(commit)) == 201, "cannot commit"
    time.sleep(1)
    library = compile_library(cluster, FATAL_READ_SOURCE)
    trigger_file, config_file = cluster.root_directory / "trigger", cluster.root_directory / "haproxy.cfg"
    with contextlib.ExitStack() as stack:
        nodes = {name: NodeProcess(cluster, name, LD_PRELOAD=library, TRIGGER_FILE=str(trigger_file)) for name in NODES}
        for node in nodes.values():
            stack.callback(node.kill_process)
        addresses = cluster.addresses.values()
        assert wait_until(lambda: all(send_request(address, "GET", "/readyz") == 200 for address in addresses), 60), "not ready"
        balancer_address = write_haproxy_config(cluster, config_file)
        command = ["haproxy", "-db", "-f", str(config_file)]
        stack.callback(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
        assert wait_until(lambda: send_request(balancer_address, "GET", "/readyz") == 200, 30), "HAProxy does not answer"
        trigger_file.touch()
        status = send_request(balancer_address, "GET", f"{path}/files/file")
        assert status != 200, "the library has killed no replica"
        time.sleep(2)
        running_names = [name for name, node in nodes.items() if node.process.poll() is None]
        return len(running_names) >= 3, f"after one GET: {status=}, {running_names=}"


run_test(check_majority, "--tls", *CLUSTER_OPTIONS)

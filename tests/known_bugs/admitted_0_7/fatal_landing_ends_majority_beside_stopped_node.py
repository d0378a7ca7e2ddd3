"""A landing that crashes each replica which executes it ends the majority if one replica is already down.

Trigger: west-2 is stopped. A preloaded library stands in for a fatal defect of the merge: it aborts the process that
starts the thread for the diff of a large file. One dry run with such a file goes to far-1.
Expected: one request ends no majority.
Actual: the failover passes the change to a second replica, which leaves two.
Control: west-2 runs.
"""

import time

from admitted_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, NodeProcess, compile_library, create_commit, wait_until_converged
from support import NODES, Cluster, Verdict, run_test

ABORT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
int pthread_attr_setstacksize(pthread_attr_t *attributes, size_t size) {
    if (size > 16 << 20) abort();
    int (*original)(pthread_attr_t *, size_t) = dlsym(RTLD_NEXT, "pthread_attr_setstacksize");
    return original(attributes, size);
}
"""


def check_majority(cluster: Cluster) -> Verdict:
    library, text = compile_library(cluster, ABORT_SOURCE), "".join(f"{index}\n" for index in range(20_000))
    cluster.create_repository(REPOSITORY)
    base_oid = create_commit(cluster, MAIN, None, text)
    create_commit(cluster, MAIN, base_oid, "first\n" + text)
    source_oid = create_commit(cluster, "refs/heads/work", None, text + "last\n", parent_oid=base_oid)
    nodes = {name: NodeProcess(cluster, name, LD_PRELOAD=library) for name in NODES}
    try:
        wait_until_converged(cluster)
        if not IS_CONTROL:
            nodes["west-2"].kill_process()
        time.sleep(3)
        request = {"target": MAIN, "source_oid": source_oid, "method": "squash", "dry_run": True}
        status, body = cluster.call_api("far-1", "POST", f"repos/{REPOSITORY}/merges", request)
        assert status == 503, f"the library has aborted no replica: {status=}, {body=}"
        time.sleep(2)
        running_names = [name for name, node in nodes.items() if node.process.poll() is None]
        return len(running_names) >= 3, f"after one dry run: {running_names=}"
    finally:
        for node in nodes.values():
            node.kill_process()


run_test(check_majority, *CLUSTER_OPTIONS)

"""A long fetch must get a byte from the server at least every 5 s.

Trigger: a fetch with `deepen-since` whose date selects nearly all of 1,000,000 commits. `deepen` and an old `have` have
the same effect.
Expected: the response starts within 5 s. The script allows 8 s.
Actual: the server sends nothing, not even the response header, until it has walked the history.
Control: the same history without `deepen-since`. An old `have` and `done` prevent a copy of the packed history.
"""

import http.client
import sys
import time

from clients_support import create_bare_repository, run_git
from support import Cluster, Verdict, encode_packet, run_test

REPOSITORY = "acme/app"
COMMIT_COUNT = 1_000_000
START_TIME = 1_600_000_000
MAX_DELAY_SECONDS = 8


def test_keepalive(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, address = create_bare_repository(cluster.root_directory / "source"), cluster.addresses["east-1"]
    template = "commit refs/heads/main\ncommitter A <a@example.com> %d +0000\ndata 1\nx\n"
    stream = "".join(template % (START_TIME + index) for index in range(COMMIT_COUNT))
    run_git(source, "-c", "core.compression=1", "fast-import", "--quiet", input_bytes=stream.encode())
    run_git(source, "-c", "pack.window=0", "push", f"http://git:{cluster.admin_token}@{address}/{REPOSITORY}.git", "main")
    tip_oid, old_oid = run_git(source, "rev-parse", "main", f"main~{COMMIT_COUNT - 5}").stdout.split()

    argument = f"have {old_oid}" if "--control" in sys.argv else f"deepen-since {START_TIME + 5}"
    arguments = b"".join(map(encode_packet, ["ofs-delta", f"want {tip_oid}", argument, "done"]))
    headers = {"Authorization": f"Bearer {cluster.admin_token}", "Git-Protocol": "version=2"}
    connection, start_time = http.client.HTTPConnection(address, timeout=120), time.monotonic()
    body = encode_packet("command=fetch") + b"0001" + arguments + b"0000"
    connection.request("POST", f"/{REPOSITORY}.git/git-upload-pack", body, headers)
    response = connection.getresponse()
    assert response.status == 200 and response.read(1), f"status={response.status}"
    delay_seconds = time.monotonic() - start_time
    connection.close()
    return delay_seconds <= MAX_DELAY_SECONDS, f"{argument.split()[0]}: the first byte arrived after {delay_seconds:.1f} s"


run_test(test_keepalive)

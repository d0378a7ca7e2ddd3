"""A lost race and an unknown version 2 capability are answered differently from stock Git.

Triggers: a push with a stale old oid; an `ls-refs` request with the capability line `unknown-capability`.
Expected, as from `git receive-pack` and `git upload-pack`: the output has `cannot lock ref`; the request fails.
Actual: the report says only `stale ref`; the request gets a listing.
With --control both requests go to stock Git.
"""

import http.client
import subprocess

from known_support import ENVIRONMENT, IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, build_git_url, check_program, create_source
from support import Cluster, PackEncoder, Verdict, encode_packet, encode_push, run_test


def test_protocol_answers(cluster: Cluster) -> Verdict:
    def call_service(service: str, request: bytes, protocol: str) -> bytes:
        if IS_CONTROL:
            command, environment = ["git", service, "--stateless-rpc", str(source)], {**ENVIRONMENT, "GIT_PROTOCOL": protocol}
            result = subprocess.run(command, input=request, capture_output=True, env=environment, timeout=30)
            return result.stdout + result.stderr
        connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=30)
        headers = {"Authorization": f"Bearer {cluster.admin_token}", "Git-Protocol": protocol}
        connection.request("POST", f"/{REPOSITORY}.git/git-{service}", request, headers)
        return connection.getresponse().read()

    cluster.create_repository(REPOSITORY)
    source = create_source(cluster.root_directory / "source")
    first_oid = check_program("git", "-C", source, "rev-parse", "HEAD")
    check_program("git", "-C", source, "commit", "--allow-empty", "--message", "Second commit")
    check_program("git", "-C", source, "config", "receive.denyCurrentBranch", "ignore")
    check_program("git", "-C", source, "push", build_git_url(cluster), "main")
    report = call_service("receive-pack", encode_push(MAIN, first_oid, first_oid, PackEncoder().finish_pack()), "version=0")
    request = encode_packet("command=ls-refs\n") + encode_packet("unknown-capability\n") + b"00010000"
    has_listing = MAIN.encode() in call_service("upload-pack", request, "version=2")
    return b"cannot lock ref" in report and not has_listing, f"report={report[:90]!r}, listing despite the capability={has_listing}"


run_test(test_protocol_answers, *THREAD_OPTIONS)

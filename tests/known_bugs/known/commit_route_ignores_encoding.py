"""`GET /commits/REVISION` replaces the non-ASCII characters of a Latin-1 commit.

Trigger: a commit with the header `encoding ISO-8859-1`, as `i18n.commitEncoding` writes it.
Expected: the response has the text that `git log` shows, or the exact bytes in a percent-encoded or base64 field.
Actual: status 200 with U+FFFD in author and message, and no field from which the text can be recovered.
With --control the commit is UTF-8.
"""

import base64
import urllib.parse

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS
from support import Cluster, PackEncoder, Verdict, compute_oid, encode_push, run_test

MESSAGE = "Gr\u00f6\u00dfe \u00e4ndern\n"


def test_encoded_commit(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    header, encoding = ("", "utf-8") if IS_CONTROL else ("encoding ISO-8859-1\n", "latin-1")
    identity = "Ren\u00e9 <a@example.com> 1700000000 +0000"
    commit = f"tree {compute_oid('tree', b'')}\nauthor {identity}\ncommitter {identity}\n{header}\n{MESSAGE}".encode(encoding)
    encoder = PackEncoder()
    encoder.add_object("tree", b"")
    encoder.add_object("commit", commit)
    request = encode_push(MAIN, None, compute_oid("commit", commit), encoder.finish_pack())
    assert f"ok {MAIN}" in cluster.push_pack("east-1", REPOSITORY, "", request)
    status, body = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/HEAD")
    exact_bytes, fields = MESSAGE.encode(encoding), [value for value in body.values() if isinstance(value, str)]
    is_recoverable = any(
        value in (MESSAGE, base64.b64encode(exact_bytes).decode()) or urllib.parse.unquote_to_bytes(value) == exact_bytes
        for value in fields
    )
    return is_recoverable, f"status={status}, author={body.get('author')!a}, message={body.get('message')!a}"


run_test(test_encoded_commit, *THREAD_OPTIONS)

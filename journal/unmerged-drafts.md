# Drafts that are not part of the product

These commits are in the history of `main` without their changes. None has passed an independent review. All figures are single runs on a shared machine.

## Exports without a clone: 280ae9d0

| 6e78c259, MB/s | export | restore |
| --- | --- | --- |
| 126 MB of blobs | 64 | 38 |
| 20,000 commits, 39 MB | 4.9 | 6.5 |
| 200 repositories, 11 MB | 4.0 | 4.4 |

A second export after 100 commits wrote 211 KB, but cloned everything first. The draft streams an incremental fetch into the bundle, and restores a chain
as one pack. It is untested. It verifies only the pack checksum, restores unreachable objects, and opens all bundles of a chain at once.
An export that follows the event feed must not take an empty page for its end.

## TLS handshakes: 3191b877 and 716fe17f

SHA-384 was the node's largest cryptographic cost. 3191b877 prefers a SHA-256 cipher suite, which by the profile saves at most 0.15 of a push's 2.4 ms, and was not measured.
Its versions of `tls.md` and `push-capacity.md` have the profiles. 716fe17f runs handshakes on a low-priority pool, which raised the near push p99 from 11.9 to 78.9 ms.
Git 2.47 with GnuTLS resumed no session.

The insertion of packs was the wrong guess for the limit of POSTs. At 7,000/s, it takes 18 µs per push, and the replica thread 87.

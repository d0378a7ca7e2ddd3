# Drafts that are not part of the product

These commits are in the history of `main` without their changes. None has passed an independent review. All figures are single runs on a shared machine.

## TLS handshakes: 3191b877 and 716fe17f

SHA-384 was the node's largest cryptographic cost. 3191b877 prefers a SHA-256 cipher suite, which by the profile saves at most 0.15 of a push's 2.4 ms, and [gained nothing measurable](push-timeline.md#experiments).
Its versions of `tls.md` and `push-capacity.md` have the profiles. 716fe17f runs handshakes on a low-priority pool, which raised the near push p99 from 11.9 to 78.9 ms.
Git 2.47 with GnuTLS resumed no session.

The insertion of packs was the wrong guess for the limit of POSTs. At 7,000/s, it takes 18 µs per push, and the replica thread 87.

# TLS provider and key exchange groups

All TLS uses `aws-lc-rs`. Peers, and clients that support it, use X25519MLKEM768. Any other client gets the first group in its own order.

## The problem

With `ring`, a client handshake took P-384, Git with GnuTLS needed a HelloRetryRequest for it, and peers allowed only X25519.

## Why rustls prefers P-384

`NamedGroup::rank` in rustls 0.23.49 is fixed in the library, and ignores the order of the provider's groups. It puts
post-quantum groups first, then P-384, P-521 and X448, which its comment describes as not including weakened curves, and last X25519 and
P-256. The source gives no further reason, and a search of the project's issues found none.

| option | result |
| --- | --- |
| Offer only X25519MLKEM768, X25519 and P-256 to clients | It would save the retry, but moves those clients to the groups that rustls distrusts. Not built. |
| Keep X25519 alone between peers | The same objection. Peer connections are long-lived, so their handshake cost does not matter. |
| The provider's defaults everywhere | Released until 0.6.0. Git with GnuTLS pays a retry on both connections of a push. |
| The post-quantum group, or else the client's first | Chosen, because the product's design asks for it. GnuTLS and older OpenSSL then use P-256 or X25519, against the ranking of rustls. A client that lists P-384 first still gets it. |

The certificates that `refquorum keys` creates still have P-256 keys. If the concern covers signatures, they should move to P-384.

## The cost of a handshake

These are single runs of builds without LTO on a shared 32-core AMD EPYC VM, so they establish no gain in latency.

At 800 handshakes/s, SHA-384 took about 40 µs per handshake on the node and 33 on the generator. It was the node's largest cryptographic cost; X25519 took 25.
The client listener therefore prefers `TLS_AES_128_GCM_SHA256`, whose hash has CPU instructions. That can save at most 0.15 ms of the 2.4 ms that HTTPS adds to a push.
Answering a ClientHello took about 0.14 ms in all.

Commit 716fe17f also tried the following, which is not adopted.

| option | result |
| --- | --- |
| A cache of 16,384 sessions, and one ticket instead of two | The nodes logged no resumed handshake in a few pushes of Git 2.47 with GnuTLS. Git with OpenSSL was not tried. |
| Handshakes above 500/s per worker run on low-priority threads | Beside 10,000 new connections, the near push p99 was 78.9 ms against 11.9 without it, and the read p99 3.9 against 2.9. The handshakes of pushes probably queue behind the burst. |

That burst, from `scripts/handshake_burst.py` of the same commit, took 4 to 6 s beside 10,000 reads/s and sent no request.
It did not reproduce the [read p99 of 334 ms](generator-over-https.md#bursts-of-connections-at-the-node), whose cause is still unknown.

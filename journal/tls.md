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

# One connection per push

## The problem

libcurl resends a POST if a reused connection closes before the response. The second copy of a committed push is then rejected
as stale, or executes again. So the advertisement closes its connection, and each push pays for a second TCP and TLS handshake.

| option | result |
| --- | --- |
| Keep the connection, and send the response headers before the commit | Prevents the resend only if the headers arrive. |
| HTTP/2 | libcurl resends there too. |
| Redirect the advertisement to a path with a nonce | Costs a round trip, and Git prints a warning. |
| Execute every push only on the connection of its advertisement | A resend opens a new connection, so it is recognized. HTTP proxies change connections, so every push through them would fail. |
| The same, only for tokens with `single_connection` | Chosen. |

A node cannot distinguish a resend from a first copy whose connection closed while it was idle. With `slow_client_timeout=6s`, a
`pre-push` hook of 9 s ends in 504 with such a token, and succeeds with any other.

## Measurements

Git 2.47.3 with GnuTLS pushed one file over HTTPS to a replica among eight nodes, through a TCP relay that added 1 or 25 ms per round trip.
The relay counted one round trip per connection, and one per flight of the client that the node answered. Each case ran 15 times per delay,
alternately, and always had the same count. The machine had a load of about 90 on 32 cores, so the durations are omitted.

| version and token | default | `http.proactiveAuth=basic` |
| --- | --- | --- |
| 0.6.0 | 9 | 8 |
| Without the [TLS retry](tls.md) | 7 | 6 |
| Also with `single_connection` | 5 | 4 |

The remaining four are TCP, TLS, the advertisement and the push.

# B90: one lost connection stopped a replica's catch-up

- **Finder:** an independent tester (a model).
- **Symptom:** a relay dropped the rest of one download without closing it, and the replica was still behind after 100 s.
- **Cause:** a download had no timeout, and later fetches waited for it.
- **Fix:** the source adds an empty chunk after 2 s of silence, and the receiver fails after 20 s without a byte. The same case converges in 21 s.
- **Rejected:** a timeout without keepalives, since generating a large pack can be silent for minutes. TCP keepalive, which a relay answers.
- **Left:** requests that have no response yet; see [B165](b165-lost-connection-holds-requests.md).
- **Cost:** four bytes per chunk of 64 KiB, and a change of the peer protocol.
- **Test:** `slow_peers::replica_catches_up_after_a_download_has_stalled`.

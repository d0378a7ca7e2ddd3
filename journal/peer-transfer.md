# Transfers between replicas

## Problem

After a pause of 30 s at 400 pushes/s, the far replica must answer from its own copy within 2 s. It forwarded requests
for 8.0 s. One merge was one Git pack, generated on one thread and validated on another. The haves were the old ref
values and 16 sampled branches, so a source that lacked them sent the whole history.

## Limit

The replica lacks about 65 MB, because forced updates make part of the 12,000 pushes garbage. Five round trips of 25 ms
(connection, ref changes, listing, packs, the pushes meanwhile), 65 MB at 400 MB/s and a few syncs add up to about 0.35 s.

## Options

- Replay the attachments of the missed pushes. Not built: it needs every manifest kept for minutes, and a second
  mechanism for longer outages.
- Cut one history into ranges of commits. Not built: the old objects of an import are deltas against newer ones, so each
  range would be compressed again.
- Chosen: the receiver lists the missing commits, divides them [between pushes](large-rebuilds.md) and downloads 8 packs at once. A pack carries
  the headers of its entries, so it needs no validation and can download before its ancestors are stored. The cost is
  that the receiver trusts the source's selection of objects, as it trusts the manifest of an attachment.

## Measurement

`refquorum bench --dir D --fault pause:far-1@3s+30s --read-rate 2000`; the time from the resume to the last increase of
`refquorum_forwarded_requests`. Each row adds one change and is one run on 32 shared cores. The load average varied more
than most changes gained, so the CPU time and the request count are the better evidence.

| change | load | time | CPU of all nodes meanwhile | forwarded |
| --- | --- | --- | --- | --- |
| Before | 36 | 8.0 s | 61 s | 9,900 |
| Exact, parallel packs without validation | 126 | 16.1 s | 62 s | 9,700 |
| P-256 and X25519 instead of P-384 | 85 | 5.8 s | 24 s | 8,600 |
| Read each pack to its end, which keeps its connection | 49; 71 | 2.0 s; 2.4 s | 20 s; 15 s | 7,200; 7,000 |
| At most 16 handshakes at once, and probes of slow replicas | 50 | 4.2 s | 20 s | 23,500 |
| A separate handshake queue for proxied requests | 77 | 2.8 s | 15 s | 24,700 |
| One probe per replica, not per request | 142 | 10.9 s | 28 s | 14,100 |

On an idle machine (32 EPYC cores, `--read-rate 10000`), the last version took 0.7, 0.8 and 0.6 s. The near push p99 was
6.5 to 11.7 ms in the healthy phase, which includes the last 0.5 s of the catch-up. The 33 to 56 pushes per near site
in the first 0.3 s had a maximum of 8.7 to 12.6 ms.

After a pause of 600 s, with the load continuing, the replica fetched 745 MB and stopped forwarding after 36 s, at
816 MiB resident. That was one run at load average 130 to 143, with the data on tmpfs.

## Wrong guesses

- Packs were expected to dominate. In the first profile, 55% of the cluster's CPU time was P-384, the default of both
  `rcgen` and `rustls` with `ring`: the resumed node proxies the thousands of requests in its socket queues, each on a
  new connection. In the 5 s after a resume, the threads that generate and store packs now take 7% of the samples.
- The presence check under the replica's lock was suspected. It now stops at the first absent object, and its successful
  pass finds the entries cached. It never appeared in a profile, and its gain was not isolated.
- A limit on handshakes put the catch-up and the probes behind the proxied requests. The probes timed out, so each
  request was repeated on the other replicas.

## Mid-size pushes

A replica stores a pulled pack of up to 512 KiB in its log, without validation and without the two syncs of a file.
The gain of this alone was not measured.

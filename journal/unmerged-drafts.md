# Drafts that are not part of the product

These commits are in the history of `main` without their changes. None has passed an independent review. All figures are single runs on a shared machine.

## Repairs and cells: 12a781e6

It limits repairs by free space and by 1.25 times a node's share, returns seats to an intact node, refills group 0 after a minute, limits copies
at their sources, resumes a rebuild by pack, and adds cells, `cluster form-cells` and a routing table. Its parent does not compile.

In the planner, 100 nodes in sites of 40, 40 and 20 have 2.87% fatal triples and at most 19 peers. Forming cells takes 16,416 moves, of at least 16,415.
It lacks docs, and has passed only its own tests. A node below its seat target keeps former data for up to `replacement_timeout`, which was not checked against erasures.

## Slow and hot nodes: 832b5013

A resumed node proxies its whole backlog to its neighbor, which raises the push p99 during its recovery. The draft paces those requests, broadcasts the votes of a
silent coordinator, ranks proxy targets by load, retries refused reads, logs anti-entropy cursors less often, and adds `cluster load`. Its `replica-selection.md` has the figures.

A reviewer (a model) read it and found no safety defect, but did not run it on a cluster. The retry has no test. The pacer has no maximum delay, and keeps the
reservations of requests that it answers locally. Its merge was reverted, so reverting that again restores it.

## TLS handshakes: 3191b877 and 716fe17f

SHA-384 was the node's largest cryptographic cost. 3191b877 prefers a SHA-256 cipher suite, which by the profile saves at most 0.15 of a push's 2.4 ms, and was not measured.
Its versions of `tls.md` and `push-capacity.md` have the profiles. 716fe17f runs handshakes on a low-priority pool, which raised the near push p99 from 11.9 to 78.9 ms.
Git 2.47 with GnuTLS resumed no session.

The insertion of packs was the wrong guess for the limit of POSTs. At 7,000/s, it takes 18 µs per push, and the replica thread 87.

## Filtered clones and unshallow fetches: 38db7e1c

It copies ranges of segments for `blob:limit` clones and for `--unshallow`. Its `range-omissions.md` has the figures. A reviewer (a model) read it and found no wrong pack, but did not
run it on a cluster. After a move of `main`, an unshallow fetch can send whole objects instead of deltas, and a clone can evict the object cache. Its merge was reverted.

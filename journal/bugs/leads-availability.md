# Leads on availability

A model examined these on development builds, on a machine with a load average of 60 to 110. Each figure is from one run.

## Fixed

- **TLS 1.2.** The client listener accepts it, and peers do not. The manual now says so, because refusing it would break older clients.
- **414 from nginx.** Reproduced with an encoded path of 12 KiB, for which HAProxy answered 400 beside a long token. Both files now have larger buffers. Tests: `load_balancing::*_passes_a_large_push_and_avoids_failed_nodes`.
- **The wait for a stopped holder of `refs/.lock`.** Each request began its own 15 s, so a client with a shorter timeout never got the lock. A node now remembers when it first found the nonce.
  Test: `large_updates::tests::continues_the_wait_for_a_lock_in_the_next_request`.
- **A late long poll.** If a coordinator stopped between its acknowledgement and its Commit, the others settled the vote after 1.5 to 2.5 s, as an independent tester (a model) noted. While a peer is unresponsive, that
  now takes 0.5 to 1.5 s. Test: `applies_the_acknowledged_update_of_a_stopped_coordinator_within_2_s_without_a_read` in `refquorum-simulation`.
- **An Accept after the deadline.** `takes_the_lock_of_a_paused_coordinator_and_fails_its_update` once got 504 instead of 503, and its log does not tell which of two causes it was.
  A coordinator that resumed from a pause could handle its queued promises before its timer, and propose the expired update. It now refuses it (`refuses_an_update_whose_promises_arrive_during_a_pause_that_outlasts_its_timeout`).
  The test also assumed that its pause precedes the Accept. With a delay of 0.3 to 0.4 s the first update can still get 504, and from 0.5 s it commits. Both are correct.
  A looser assertion for a late pause was undone, because an independent reviewer (a model) showed that it would hide the first cause. [The test now holds the Prepare](unreliable-tests.md) until the pause.
- **Short timeouts and lost connections:** see [B165](b165-lost-connection-holds-requests.md). **K51:** see [its file](k051-token-expiry-by-one-clock.md). **K50:** see [its file](k050-long-poll-at-replica-shutdown.md).

## Open

- **HAProxy restarts a long poll's wait:** see [B193](b193-haproxy-restarts-long-poll.md).
- **K30, timeouts past saturation.** With five nodes on one shared core, `bench --read-rate 25000 --read-mix lookup=1 --push-rate 50` offered seven times what they answered. About 32,000 requests got 503, 36,000 had no answer
  within 5 s, including most pushes, and the generator could not send the rest. No answer was wrong. The guarantees exempt overload from every time limit, and refusing faster is speed work.

## Not reproduced, or as documented

- **K25, memory of large messages.** With 600,000 refs and `memory_budget=256MiB`, six transactions of 100,000 refs and a rename were charged at most 51 MiB in samples of the metric. The rename raised the peak resident memory by 90 to 360 MiB.
  The refs are outside the budget, and replication may exceed it, as `docs/memory.md` says. No node ran out of memory.
- **K37, a returning site.** At 300 pushes/s, both nodes of a site were ready 0.6 s after a stop of 10 s, and none of their 3,526 pushes outside that time failed. The recorded rate of 7,500 pushes/s needs more cores.
- **K39, large transactions.** In two of those runs, no read of another repository failed. One run had three refused reads of the repository itself among 1,731, whose cause was not recorded, and the other none. The stall of a purge is B189.
- **Concurrent revocations.** An independent tester (a model) had 8 of 100 refused. They swap one register, and such a refusal has no effect. One request can name many tokens. Read, not run.
- **A replica's 503 for an I/O error or a failed claim.** The proxying node passes it on. It is a retryable refusal, as for a direct request. Read, not run.
- **Keyed duplicates that took 12.9 s during a disk stall.** Not examined.

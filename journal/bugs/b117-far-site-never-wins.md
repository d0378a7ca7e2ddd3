# B117: `git push` from the far site never won a contended ref

- **Finder:** an independent tester (a model).
- **Symptom:** With four clients per node racing for main, the far node won no push in 30 s.
- **Cause:** Only a push that was rejected as stale counted towards a reservation, but Git stops at the advertisement and sends none. A reservation
  also lasted 115 ms at the far site, less than a pull and a push.
- **Fix:** An advertisement with a changed value counts as a loss unless a push follows. A reservation lasts 16 round trips, at most 0.5 s, and unused ones back off.
  It only delays other nodes' Prepares, so no safety rule changes.
- **Failed attempt:** At first each push subtracted from one count of all losses, so pushes to other branches erased real rejections. An independent reviewer (a model) found that.
- **Result:** One stock Git client at the far site that pulls and pushes against four near writers won 10 times in 60 s, and never before (one run each, on a loaded machine).
- **Left, and given up:** The advertisement does not tell which ref the client wants. With a wildcard token, a ref other than the default branch counts only rejected pushes. A token that names the ref avoids that.
- **Failed attempt at that:** Once 16 advertisements of a scope had had no push, further ones counted for its four most updated refs. The far node then won `release` 22 times in 30 s.
  An independent reviewer (a model) showed that far clients with nothing to push then delayed a near agent's own branch by 460 ms, so it was undone. Two coordinators are no evidence of
  a second writer, because a balancer spreads one agent's pushes.
- **Considered, not built:** Counting the ref of the last rejected push of the token. That needs one push, and a far client of a busy ref rarely gets past the advertisement.
- **Cost:** While a far client competes, near updates of that ref wait for up to 0.44 s per reservation. In that run they committed 1,746 times instead of 2,350.
- **Tests:** `admission::starvation::tests` in `refquorum-cluster`, and `keeps_a_reservation_for_the_round_trips_of_a_pull_and_a_push` in `refquorum-simulation`.

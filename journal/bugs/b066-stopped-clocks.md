# B66: a node whose clocks stopped accepted a revoked token's write

- **Finder:** an independent tester (a model).
- **Symptom:** 200 for a write that was sent after the 204.
- **Cause:** A write relied on a barrier from the last 2 s by the node's own clock.
- **Fix:** Every write has a barrier that begins after its request has arrived, before it stores or proposes anything. It is shared with concurrent reads, runs before the wait for the ref's turn, and is omitted if the write has already read. The 2 s remain only for a write that waits after its barrier.
- **Not chosen:** A check in the acceptors lets a lagging one vote, and a recovery then commits that vote.
- **Cost:** One round trip to the second-nearest peer per write. At 100 pushes/s and 1,000 reads/s on a loaded machine, the median whole push went from 7 to 11 ms near and from 56 to 85 ms far. That is one run each, of a release build before and a development build after, so it overstates the cost.
- **Test:** `token_validity::proposes_no_write_without_a_barrier_that_follows_its_request`. `proxy::acknowledges_a_write_whose_coordinator_stops` has a third delay, so that it still reaches the Accept.

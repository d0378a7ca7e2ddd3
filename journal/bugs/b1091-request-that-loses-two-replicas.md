# B1091: a proxied write is refused after two replicas have ended in succession

- **Status:** open. It is the cost of the fix of [B608](b608-fatal-request-ends-majority.md).
- **Finder:** a model, in one run of `proxy::acknowledges_a_write_whose_coordinator_stops`. Twelve further runs passed.
- **Symptom:** The test killed two replicas, the second after the exit of the first. The write got a truthful 503, "node … and node … failed during the request".
- **Cause,** from that message: The write had continued on the second replica between the two kills. A request that has lost two replicas goes to no node whose loss would end a majority.
- **Why the system is unchanged:** A proxy cannot tell this from a request that crashes each replica, for which `failover::fatal_*` require the refusal. The announcement of a crash that B608 leaves to try would separate them.
- **Test:** The expected failure is `sequences::availability::proxied_read_survives_the_successive_loss_of_two_replicas`.
- **Changed test:** It now kills both replicas with one command. Its delays and assertions are the same. At the request of an independent reader (a model), a second test keeps the successive kills, and accepts this refusal if the ref is absent and a repetition succeeds.

# B91: a paused coordinator blocked a repository

Found by an independent tester (a model).

- **Symptom.** With 200,000 refs, all writes were refused for 9 s after a node had paused during a write of the root.
- **Cause.** Acceptors protected its exclusive promise until a timeout in proportion to the repository.
- **Fix.** An acceptor that refuses a Prepare ends that protection if its coordinator is unresponsive. Protection affects speed only.
- **Cost.** A coordinator that is wrongly suspected prepares again.
- **Test.** `ends_the_exclusive_protection_of_a_stopped_coordinator` in `crates/simulation/tests/rounds.rs`.

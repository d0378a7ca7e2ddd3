# B183: updates starved the root write of a large repository

- **Finder:** an independent tester (a model).
- **Symptom:** with 400,000 refs and 20 updates/s through other nodes, a deletion, rename or change of settings got 503 after 82 s.
- **Cause:** an exclusive Prepare skips 10,000 rounds, but leaves only after the own acceptor has listed all registers. A heartbeat announced that round first, and the peers' next update exceeded it. Each retry repeated that.
- **Fix:** an acceptor that refuses an exclusive Prepare gives it the protection anyway, so no update prepares a higher ballot before the next attempt. That only refuses more, and changes no safety rule.
- **Rejected:** hiding the round from heartbeats, or sending the Prepare earlier. Every Prepare of another repository announces it too.
- **Cost:** updates in the directory wait from the first attempt instead of from the successful one.
- **Test:** `commits_an_exclusive_write_whose_prepares_follow_higher_ballots` in `crates/simulation/tests/rounds.rs`.

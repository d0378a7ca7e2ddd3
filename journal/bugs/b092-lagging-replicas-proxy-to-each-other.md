# B92: two lagging replicas proxied to each other

Found by an independent tester (a model).

- **Symptom.** While the two replicas of a site copied one large push, reads through a healthy node got 503.
- **Cause.** A replica named the peers that are ahead only above 256 missing registers. Below that it chose the nearest, which may not proxy again.
- **Fix.** It names them whenever it lacks a register. Only the proxying of writes still needs that threshold.
- **Cost.** None measured.
- **Test.** `names_the_peers_that_are_ahead_by_one_update` in `crates/simulation/tests/rounds.rs`.

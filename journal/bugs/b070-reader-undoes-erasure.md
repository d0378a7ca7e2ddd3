# B70: a reader undid an erasure

Found by an independent tester (a model).

- **Symptom.** While a client read the leaked commit by oid, an erasure answered 200 and all five nodes kept the secret.
- **Cause.** A replica that had removed the commit copied it from one that had not, in both rounds.
- **Fix.** The erasure count is replicated. A replica offers objects only once it has collected for that count, and a collection first waits for the copies in progress. New requests for an unreachable object that has survived two collections wait for the next one, so readers cannot make the erasure fail either.
- **Cost.** During an erasure, a request for an object that its replica lacks can wait 5 s and be refused. An erasure commits one register write and reads one more barrier per replica and round. Two state keys per erased repository (disk format 4).
- **Test.** `erasure_races::replica_that_missed_an_erasure_offers_no_removed_object`, `erasure_succeeds_while_clients_read_the_secret`.

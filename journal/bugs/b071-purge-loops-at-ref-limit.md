# B71: a purge looped at `max_refs_size`

Found by an independent tester (a model).

- **Symptom.** The first `gc` with a shorter retention never answered in a full repository, and kept using CPU.
- **Cause.** The size limit rejected the horizon register, `SwapRegister` reported that as a lost race, and the retry had no bound.
- **Fix.** The horizon is exempt from the limit, the loop has 32 attempts, and `SwapRegister` reports the limit as a refusal.
- **Cost.** A repository can exceed the limit by 103 bytes.
- **Test.** `history_purges::purge_succeeds_at_max_refs_size`.

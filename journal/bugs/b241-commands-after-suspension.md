# B241: a resumed node accepted commands whose token had expired during its suspension

- **Finder:** an independent tester (a model). Version 0.5.0 fails too.
- **Symptom:** the headers of a push arrived before a suspension, and its commands 5 s after the token's expiry. The push committed.
- **Cause:** the fix of [B227](b227-expired-token-before-next-measurement.md) considered a jump of the local clock only when the headers arrived.
- **Fix:** the check after the commands of a push, or after any other body, considers it too.
- **Found by a reviewer (a model):** a long poll still got its answer. The check before the answer of a read now considers the jump too.
- **Cost:** one more check of the token per fetch. It was not measured.
- **Test:** `revocation::refuses_commands_whose_token_has_expired_during_a_suspension`.

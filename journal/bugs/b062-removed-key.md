# B62: a removed token key authorized open requests

- **Finder:** an independent tester (a model).
- **Symptom:** An open request wrote, read, or obtained a token of the new key.
- **Cause:** The repeated token check omitted the key.
- **Fix:** The claims keep the key that verified them, and each check looks for it among the current keys. The manual replaces a leaked file in one step.
- **Cost:** One comparison per check.
- **Test:** `token_validity::removed_key_authorizes_no_open_request`.

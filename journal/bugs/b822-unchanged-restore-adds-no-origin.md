# B822: a restore that found equal refs added no origin

- **Status:** fixed.
- **Finder:** an independent tester (a model), in the fix of [B503](b503-erasure-names-no-relative.md).
- **Symptom:** A fork was restored at cluster version 7, and again after `cluster upgrade`. The second restore reported `unchanged`, and no erasure of the source named the repository. The same happened after a push of the exported refs.
- **Cause:** Only the upload added the origins, and a restore skips it if the refs and settings are equal.
- **Fix:** The restore adds them in that case too.
- **Cost:** One more request per unchanged repository, and before version 8 a rejected `PATCH` if the origin differs.
- **Tests:** `forks::restore_adds_the_origin_to_a_repository_that_has_the_exported_refs`.

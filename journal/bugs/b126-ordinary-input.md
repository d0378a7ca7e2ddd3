# B126: ordinary names, URLs and list lines were refused or misread

- **Finder:** an independent tester (a model).
- **Symptom:** `acme/.github` was an invalid name, `HOST//acme/app.git` was not found, and a comment in an import list became a part of the path.
- **Cause:** three checks were stricter, or simpler, than users' input.
- **Fix:** ported from commit 8122040: only an owner must not start with a dot, Git routes ignore repeated leading slashes, and a list line may have a comment and quotes unless they belong to an existing path.
- **Cost:** none.
- **Test:** `backups::accepts_a_name_with_a_leading_dot_and_a_url_with_two_slashes`, and `strips_comments_but_keeps_an_existing_path` in `crates/admin`.

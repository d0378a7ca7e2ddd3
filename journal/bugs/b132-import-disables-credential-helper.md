# B132: a URL with a user name disabled Git's credential helpers

- **Finder:** an independent tester (a model).
- **Symptom:** `https://USER@HOST/...` was sent with an empty password.
- **Cause:** any user information became an `Authorization` header.
- **Fix:** without a password, the name goes to `credential.username`. A last helper answers with an empty password, so a token in place of the user name still works.
- **Cost:** none.
- **Test:** `backups::source_url_with_only_a_user_name_uses_the_credential_helpers`.
- **Regression, found by an independent tester (a model) and fixed:** the settings were scoped to the whole URL, which did not match a path such as `c++.git`. They are scoped to the origin. Test: `source_url_may_have_a_token_as_its_user_name`.

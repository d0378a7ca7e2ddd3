# B180: commands failed on a cluster with HTTPS

- **Finder:** an independent tester (a model), who compared the manual with the product.
- **Symptom:** After `dev up --tls`, `repo list --dir DIR` failed with `UnknownIssuer`. `check --cluster` failed on every `https://` URL with a message about a Cargo feature.
- **Cause:** `--dir` ignored the `ca_file` of `cluster.json`. The check has no HTTPS client, which only one page said.
- **Fix:** `--dir` takes that file. The check rejects such a URL with the cause; an HTTPS client for it would be a feature.
- **Cost:** None.
- **Test:** `dev_tls::trusts_the_authority_of_a_local_cluster_and_names_the_scheme_that_the_check_needs`.

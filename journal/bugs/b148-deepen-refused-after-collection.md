# B148: a version 0 `--deepen` was refused after a collection

- **Finder:** an independent tester (a model), while testing the fix of B42, which caused it.
- **Symptom:** 503 for up to 10 minutes, once a collection had removed a shallow commit that an earlier `--deepen` sent. One reader could also
  fill the table of 2^20 commits, which refused every such fetch of the node.
- **Cause:** The replicas recorded every stored shallow commit of the client, listed or not, and for all requests of the repository.
- **Fix:** One record per request, with a bit for each listed commit. Its key is the wants, the shallow commits and the options, which both requests of a
  fetch share. A full table refuses no list. It evicts the repositories with the most records, in which each commit then counts as listed.
- **Failed attempt:** The lists of one request first shared an expiry, so each retry renewed its own refusal. An independent reviewer (a model) found that
  (`expires_a_list_although_its_request_is_repeated`).
- **Cost:** The peer request has changed. An identical request is still refused for 10 minutes if a listed commit is collected in that time, because
  nothing tells it from the pack request of the earlier fetch.
- **Tests:** `unreachable_objects::deepens_after_the_collection_of_a_commit_that_an_earlier_fetch_sent`, and
  `unshallowed_commits::tests::evicts_only_the_repository_that_fills_the_table`.

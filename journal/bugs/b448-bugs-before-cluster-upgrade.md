# B448: a cluster of version 6 kept the bugs of 0.6.0 on newer nodes

- **Status:** fixed for the nodes that run this release.
- **Finder:** an independent tester (a model).
- **Symptom:** Before `cluster upgrade`, a clock jump deleted retained data (B242), a large push counted a damaged copy (B250, B273), two wrong clocks prolonged a token (B229), and a bundle kept an erased secret (B254).
- **Cause:** Those fixes were gated on cluster version 7, although only the stored ages need it.
- **Fix:** No node deletes by a date, so nothing expires until the upgrade. The fields and requests that 0.6.0 ignores are always sent. Fresh clocks decide every token, and a proxy confirms the expiry itself, because 0.6.0 ignores the header for that.
  `refquorum_upgrade_pending` has an alert.
- **Rejected option:** Trusting a date as far as the monotonic clock has advanced since the start fails for a node that starts with a wrong clock.
- **Cost:** At version 6, retained data and receipts accumulate, and `repo gc --retention T` with `T` above 0 gets 409. A proxied request waits for a query of the clocks, and so does any request beside nodes of 0.6.0.
- **Limits:** A node that still runs 0.6.0 has its bugs. At version 6, a signed request can be replayed, a clock jump prunes revocations (B271), and a repeated purge finds no bundle under an earlier name. These need the replicated data of version 7.
- **Tests:** `upgrade::node_of_version_6_deletes_nothing_by_the_time_of_day`, `excluded_bundles::bundle_omits_a_value_that_was_erased_at_cluster_version_6`, the tests of `damaged_duplicates` and `token_clocks` that end in `at_cluster_version_6`, and `stored_formats::reports_a_pending_upgrade`.

# K51: one wrong clock decided the expiry of tokens

- **Finder:** recorded by an independent reader (a model), and reproduced by a model.
- **Symptom:** A node whose clock was three hours ahead rejected a valid token with 401. One that was behind would accept expired tokens, and issue some that had expired.
- **Cause:** Tokens were dated and checked by the local clock.
- **Fix:** Both use the cluster time, which excludes two wrong clocks of five.
- **Regression:** The five clocks were the first of the map, so one site's time server could expire all tokens, as an independent reviewer (a model) showed. A site now has at most two
  (`cluster_clock::tests::selects_two_clocks_per_site_unless_that_leaves_too_few`).
- **Left:** Between its start and its first measurement, a node has only its own clock. A clock outside the validity of the peer certificates cuts its node off, which
  the fault model states, and which gives refusals only. Ignoring the validity would accept expired certificates.
- **Cost:** If all clocks are corrected, the expiry follows within 5 s.
- **Test:** `token_validity::one_clock_decides_no_expiry`. `system_faults::keeps_the_guarantees_while_clocks_jump` used the 401 to show that its offset takes effect, and now compares `Date` headers.

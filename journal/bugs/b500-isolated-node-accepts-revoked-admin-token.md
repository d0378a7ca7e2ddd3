# B500: a revoked or expired admin token reads the status of an isolated node

- **Status:** partly fixed. The cluster status, the replica states and the listing of a recovery remain.
- **Finder:** an independent tester (a model).
- **Symptom:** A node that was cut off during a revocation, a new node that had restarted before it had copied the revocations, and an isolated node with a late clock answered the status routes, the routing table and `can-stop`.
- **Cause:** Those routes asked no majority. The flag with which a new node refuses tokens was only in memory, and ended after 10 to 20 s of isolation.
- **Fix:** The routing table and `can-stop` confirm the token with group 0, unless the request is signed with a token key. The flag is stored. It ends without a copy only on a node that reaches two peers, which every recovery needs.
- **Why the rest remains:** A node that is cut off while a token is revoked has the same state, and gets the same messages, as one whose peers have been destroyed while that token is valid. The same holds for a node that restarts with a clock that is behind by less than its downtime, and one that was down for a shorter time. The operator needs these three reads in the second case of each pair, so the node either answers both or locks out an operator who has only a token. Requiring a signature would close the gap at that price. The reads show no ref name and no object, and each write without a majority needs a signature.
- **Cost:** One barrier for both routes. While group 0 has no majority, they need `--token-key-file`.
- **Tests:** `ended_tokens::isolated_node_shows_no_routing_table_to_a_revoked_token`; the simulation's `isolated_node_without_its_first_copy_refuses_tokens_after_a_restart`. In `tests/known_bugs/erasure_0_7`, `isolated_node_shows_status_to_revoked_admin_token.py` and `late_clock_accepts_expired_admin_token.py` show the remainder.

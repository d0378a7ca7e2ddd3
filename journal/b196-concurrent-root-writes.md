# B196: concurrent writes of the root block a large repository (open)

- **Finder:** an independent tester (a model), who tested the fixes of B183 and B189. Version 0.4.0 fails too.
- **Symptom:** Five simultaneous `PATCH` requests through five nodes take up to 40 s at 150,000 refs. Updates wait up to 18 s or get 503, and one run had 504s.
- **Cause, from the code:** An exclusive Prepare replaces the protection of another node's, and each makes every replica list all registers. Only a purge of tombstones yields.
- **Not attempted yet:** An exclusive update could stay in its backoff while `protects_other_proposer` holds.
- **Expected failure:** `known/concurrent_root_writes_block_large_repository`.

# B1184: a node without a seat in the group of a diverged name serves it from its cache

- **Status:** open, for names that diverged on 0.1.0.
- **Finder:** a developer (a model), during the fix of [B107](b107-diverged-name-blocks-listings.md).
- **Symptom:** The node serves the repository of one side while the others refuse the name. If the resolution keeps the other side, that answer is wrong until the repair of the names has renamed the discarded repository. The resolution does not wait for that repair.
- **Cause:** Only a replica of the catalog entry records its name in `DivergedNames`. Any other node trusts a cached entry that the root validates.
- **Trigger:** The repository was renamed to a name of another group, and the node cached the entry before the replicas found the divergence. [One attempt](admitted-cases.md) with real nodes did not reach that state.
- **Test:** The expected failure is `discarded_names::tests::serves_no_cached_entry_that_a_resolution_has_discarded`. Its cluster has one group and no divergence: it replaces the entry as a resolution does, with and without the record in `DivergedNames`.

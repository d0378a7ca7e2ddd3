# B69: a commit's objects were stored in the name's earlier owner

- **Finder:** an independent tester (a model).
- **Symptom:** A token of the renamed repository read the file by oid.
- **Cause:** A small pack was stored, and sent with the Accept, on the strength of the local root.
- **Fix:** Every update confirms the root before it stores anything. That is the barrier of B66.
- **Not chosen:** Removing the objects after a failed guard leaves them on the acceptors.
- **Cost:** See B66.
- **Test:** `cached_names::commit_stores_no_object_in_the_earlier_owner`.

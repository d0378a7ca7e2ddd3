# B470: a branch named like an oid, and the empty tree, got 404

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** `commits/NAME` failed for a name of 40 hexadecimal digits, and a root commit had no base for a comparison.
- **Cause:** A revision that parsed as an oid had to be a stored object.
- **Fix:** An absent oid is resolved again as a short name, in one view with the other revisions, except by `blobs/OID`. The readers of the JSON API have the empty tree without storing or caching it.
- **Cost:** One more read of the refs before a 404 for an oid. A client that names a collected oid gets the ref of that name, if there is one.
- **Tests:** `review_reads::requests::resolves_a_name_that_is_the_oid_of_no_object` and `reads_the_empty_tree_without_storing_it`.

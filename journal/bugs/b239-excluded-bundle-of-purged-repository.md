# B239: an excluded node saved a purged repository as a bundle

- **Finder:** an independent tester (a model).
- **Symptom:** a node was restored from a backup that preceded a purge and a recovery. In a second recovery it saved the purged repository under `excluded/`, and another purge got 404.
- **Cause:** the node compared its refs only with the first member that had data of the new generation. Until a copy is complete, that can be a partial copy without the deletion marker.
- **Fix:** unless that member has a complete copy, the node asks the other reachable members which of the remaining repositories are purged. It sends a hash that matches no replica, so only a deletion marker omits another bundle, and the protocol is unchanged.
- **Rejected:** the union of all comparisons, because equal refs on one source do not prove that the recovery keeps them. Waiting for a complete copy or for every answer, because that can block the recovery.
- **Failed attempts:** the first diagnosis was that a source does not answer. It does, because it enters the generation when it adopts the map. Two versions of the test passed without the fix; it fails only with a reboot that keeps the source's copy incomplete too.
- **Cost:** while no copy is complete, one more sequential request per member and page of 512 repositories, if any differ.
- **Limits:** if the request fails for every member that has the marker, the node logs that and saves the bundle. Bundles that earlier versions saved stay until an operator deletes them.
- **Test:** `sequences::recovery::excluded_node_saves_no_purged_repository_while_all_copies_are_partial`. The tester's script failed 6 of 12 runs without the fix, and 0 of 12 with it (a debug build).

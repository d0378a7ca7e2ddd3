# B766: the exporter of 0.6.0 exports an unfinished restore

- **Status:** fixed for the exporters of 0.6.0 and 0.7.0, once all nodes run 0.8.0.
- **Finder:** an independent tester (a model).
- **Symptom:** It exported a repository that is `restoring`, and exited with 0.
- **Cause:** From cluster version 7 on, the markers that it obeys are no longer written.
- **Fix:** A node refuses the description of an unfinished repository to a request with a read-only repository token and the `User-Agent` `ureq/3.6.1`, which the exporters of 0.6.0 and 0.7.0 send. The commands now send their own.
- **Limit:** The exporters of 0.1.0 and 0.2.0 still export an unfinished repository, with exit code 0. An independent tester (a model) has run them. Those of 0.3.0 to 0.5.0 are untested.
- **Rejected options:** Writing the markers too would give clones a wrong `HEAD`, and would not cover the transfers of release 0.7.0. That exporter also obeys them only if the id has changed. Nothing else in its requests differs from those of other readers.
- **Cost:** Another program with that library version, no `User-Agent` of its own and such a token gets 409 for an unfinished repository. A proxy that replaces the header disables the check.
- **Test:** `transfer_states::no_node_describes_an_unfinished_repository_to_the_exporter_of_release_0_6`.

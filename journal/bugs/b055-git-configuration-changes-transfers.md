# B55: Git's configuration changed imports and exports

- **Finder:** an independent tester (a model).
- **Symptom:** `hideRefs` omitted refs, a global `remote.origin.fetch` added some, and a cycle of replace refs failed the export.
- **Cause:** every Git command inherited the operator's and the source's configuration.
- **Fix:** commands on a temporary clone read no configuration file of the operator, and none applies replace refs. A clone has its own remote name, and the `upload-pack` of a path hides nothing.
- **Cost:** none.
- **Test:** `backups::git_configuration_neither_hides_nor_adds_refs`, `backups::restores_ambiguous_names_replace_refs_and_the_size_limit`.

# B1162: the exporters of 0.1.0 and 0.2.0 export an unfinished import

- **Status:** open. No node can fix it.
- **Finder:** a review of the code.
- **Symptom:** Their `repo export` replaces its backup with a repository that has a `transfer_state`, and exits with 0.
- **Cause:** They ignore the field. A node recognizes the exporter of 0.6.0 by its read-only repository token and its `User-Agent`, but these two use their admin token.
- **Proof:** They send `GET /REPO`, list the refs and clone, with the `User-Agent` of the `repo import` of 0.7.0, and that of Git. That import needs the first two requests to resume, and a clone of an unfinished repository is permitted. Refusing any of the three breaks a documented use.
- **Remedy:** Export with release 0.7.0 or later.
- **Test:** The expected failure is `backups_0_8/first_exporters_export_unfinished_transfer`.

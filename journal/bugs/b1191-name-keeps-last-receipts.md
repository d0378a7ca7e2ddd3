# B1191: a name keeps its last receipts (no defect)

- **Finder:** a developer (a model).

No answer depends on the deletion of these records, and [the API](../../docs/api.md#repeated-requests) promises only a minimum lifetime. This is from the code and the manual; nothing was measured.

| Record | Why it breaks no promise |
| --- | --- |
| The last catalog receipts and rejections of a name | The API states that a later keyed request deletes the expired ones. An eighth of `max_refs_size` bounds them, except for deletions and admin tokens. [An erasure](../../docs/deletion.md#remove-a-leaked-secret) is documented to keep them. |
| The receipts of signed requests | Only an operator's repairs leave them, and a signature must never take effect twice. |
| The earlier owners of a name | The list is one register of bounded length per name, and has no object or ref name. |
| The marks of rejected keys | The API states their size and their expiry after 24 hours. They count towards no limit of a repository, but a replica without disk space stores none. |

# B1161: a push and its revert during an import enter its checkpoint

- **Status:** no separate bug. It is the limit of [B801](b801-fast-forward-undoes-reverted-push.md).
- **Finder:** an independent reader (a model).
- **Case:** Between an import's listing and the write of its checkpoint, clients push a value and then restore the listed one. The checkpoint covers both writes.
- **Reason:** Both pushes precede the end of a successful run, and the refs then equal those of the checkpoint. The repository is as if they had preceded the run. Each later import reads their history while it exists. Afterwards it can write the removed value only if the source has it, and that run has already copied all that the source had. So the source has gained it later, which counts as new after any successful run.
- **Other case:** The checkpoint before an upload can cover such pushes too. The run has checked the history by then, so it writes the source's refs in any case, and its resumption does the same.

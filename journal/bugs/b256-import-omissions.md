# B256: an import did not report what it omitted

- **Finder:** an independent tester (a model).
- **Symptom:** the import printed `imported` for a source whose `HEAD` names `refs/meta/config`, and for one with Git LFS pointers.
- **Fix:** the result lists each omission, and the summary counts those repositories. A detached `HEAD` and symbolic refs are of the same kind.
- **Not chosen:** another status or a failure. Most clones have the symbolic ref `refs/remotes/origin/HEAD`, and scripts match `imported`. Reading `.gitattributes` to find LFS, which misses pointers in the history.
- **Cost:** one more traversal of the clone; see [the measurements](../export-generations.md#cost). A run that skips the clone does not report pointers again, so the search precedes the upload.
- **Test:** `transfer_states::import_reports_what_it_omits`.

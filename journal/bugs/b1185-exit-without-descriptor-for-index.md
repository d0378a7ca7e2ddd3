# B1185: a node exits if a checkpoint or the indexer gets no descriptor

- **Status:** open. Nothing acknowledged is lost.
- **Finder:** a developer (a model), as the limit of [B982](b982-exit-without-descriptor-for-log-segment.md).
- **Symptom:** One `EMFILE` at the creation of an index table or a data file stops the storage, and with it the process. Requests have limits below that of the descriptors, so another cause must have used them up.
- **Cause:** Every error of the indexer and of a checkpoint is fatal. Neither can be repeated as a whole, because a failed sync must not be retried, so each `open` needs a retry of its own.
- **Tests:** The expected failures are `io_errors::continues_a_checkpoint_after_a_lack_of_descriptors` and `continues_the_indexing_after_a_lack_of_descriptors` in `refquorum-storage`.

# B961: an unreadable value of the ref history blocks the rebuild of a repository

- **Status:** open, without an attempt.
- **Finder:** a review of the code (by a model).
- **Symptom:** An object that only a replaced value reaches is damaged on all four sources. The replaced disk stays `incomplete` for that repository, which has four voters, although all its refs are readable.
- **Cause:** `store_rows` fetches the objects of each entry before it stores the entry, and a source aborts the transfer of a damaged object.
- **Rejected option:** Omitting the entry, as for one that a source has pruned. A listing relies on each seat's entries, so it could omit an acknowledged change.
- **Possible fix:** Store the entry without its objects once every member has reported them as unreadable. The collection, the repair and later copies must then tolerate that absent root.
- **Remedy:** `POST /REPO/gc` with a `retention_seconds` that purges the entry.
- **Tests:** the expected failure `seat_copies::rebuilds_a_repository_whose_history_has_an_unreadable_value`, which also checks the remedy.

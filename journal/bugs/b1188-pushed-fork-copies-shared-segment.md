# B1188: a replica that first gets a fork by a push stores its own copy of the shared segments

- **Status:** open. It costs only disk space.
- **Finder:** a developer (a model).
- **Symptom:** A replica has missed the creation of a fork. If a push brings it the first objects, it stores the whole history without a link.
- **Cause:** `PullObjects` inserts the pushed pack and its prerequisites before `link_before_fetch`, which links only into a replica without objects.
- **Related limits, without a test:** A segment is shared only as a whole. So a fork copies the part that it reaches if it is force-pushed into a segment, or is created while the collection of its force-pushed source replaces one.
  These break no promise: [a fork](../../docs/forks.md#storage) has exactly the objects that it reaches, and links only the segments whose tips are among them.
- **Test:** The expected failure is `forks::tests::push_to_a_missed_fork_links_the_packs_of_its_source`.

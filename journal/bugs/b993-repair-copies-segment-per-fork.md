# B993: the repair of a shared segment writes one copy per fork

- **Finder:** a developer (a model), by reading the code.
- **Symptom:** One damaged byte in a segment that N repositories share makes the node store it N times.
- **Cause:** Each repository rewrote its pack without regard to the others. The new pack also lost `is_linked`, so a seat copy did not share it.
- **Fix:** A cache leads from the key of a damaged segment to the last repository that has replaced it. The next one links those files instead of writing them, if all older segments are equal and the pack passes its
  checksums. Everything before that step is unchanged, so a repository still has an intact copy of each object first.
- **Cost:** Each repository still fetches the damaged objects and reads the damaged pack, and now reads the repaired one too.
- **Remains:** The cache is lost in a restart, which costs one more copy. A demoted pack and a damaged index are rewritten by each repository. Copies that are already stored stay until a rebuild.
- **Test:** `repositories_share_the_repair_of_a_shared_segment_unless_that_is_damaged_too`.

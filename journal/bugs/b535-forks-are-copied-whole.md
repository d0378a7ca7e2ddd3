# B535: a replica stores a whole copy per fork

- **Finder:** an independent tester (a model).
- **Symptom:** That follows a pause of 1.5 s, a forced update of the source, or a rebuild with amended forks.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A pause | Only the fetch for a merge linked the shared segments, and not that for a transaction. | `fetch_objects` calls `link_before_fetch` for every replica without objects. The fetch of the remainder plans its packs, because a request without haves gets a short history whole. |
| A forced update | Nothing was packed for sharing while the branch did not reach the last segment, which only the background packing demoted. | `pack_for_sharing` demotes by the local value of the branch. |
| Amended forks | A demoted pack has no tip, and the tip was part of a shared file's identity. | The seed and the trailer identify a pack. The link takes the tip from the offer. |

- **Failed attempt:** The staging of a fork first waited for a download in progress. Without any fault, the far node then stored 4 copies instead of 1, because an Accept can overtake the
  request for the staging. The staging now has priority, and the download is discarded.
- **Erasure:** A demoted pack has unreachable objects. As in a seat copy, a peer offers none until it has collected for the receiver's erasure count, and the copy holds an insertion permit.
- **Cost:** One more round trip for a fetch into a replica without objects. A fork of a commit that does not reach the last segment walks the unpacked commits of the branch. The lock that orders the
  downloads is now per seed, so that a vote does not wait for the copy of an unrelated source.
- **Remains:** The limits in `docs/forks.md`. Copies that are already stored stay until a rebuild. The size of a group counts a demoted pack once per fork.
- **Tests:** `fetch_of_a_missed_fork_links_the_packs_of_an_earlier_one`, `forks_share_the_files_of_a_source_after_its_forced_update` and `rebuilt_node_shares_the_demoted_packs_of_amended_forks`.

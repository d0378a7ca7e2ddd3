# Leads about disks, collection and packing

A model examined each of them.

| Lead | Result |
| --- | --- |
| `repo gc --retention 500ms` erased everything | Fixed. The command truncated to seconds, and now rounds up. Test: `never_shortens_the_retention_of_an_erasure`. |
| The latest due time postponed earlier collections | Reproduced and fixed. The end of a collection kept only the latest time, so expired values stayed for up to another `retention`, as did an erasure that a replica learned of during a collection. A schedule now also has the earliest time since the last collection began, in an added field. A repository whose history keeps expiring is therefore collected as often as [the scheduler](../../docs/storage.md#collection) permits. Test: `state::keeps_the_due_times_that_a_collection_does_not_cover`. |
| K58, the last pin check of the pack collector | `pin_races::keeps_garbage_that_is_pinned_after_the_last_trace_of_its_pack` fails without the check. Without the exclusion of new objects during packing, `packs::packs_no_object_without_its_links_while_others_arrive` failed in 4 of 7 runs. |
| K32, a disk that another program fills ends the node | No broken promise: `docs/disk-space.md` states it, and a node cannot acknowledge anything after a failed write of its log. `disk_space::starts_and_purges_on_a_disk_without_a_free_byte` covers the next start. No input is known that violates an assertion. |
| K33, packing delays the background compaction | Read, not run. Only `Urgency::Background` waits for a packing, so `gc`, purges and erasures free space meanwhile, and a packing needs the free space of a push of its size. No promise limits the delay. |

`disk_space::starts_and_purges_on_a_disk_without_a_free_byte` failed in 1 of 24 runs of version 0.4.0. It created a repository before the peers' heartbeats had
reported the space that the purge had freed. It now waits for that creation, as it did for the push after it.

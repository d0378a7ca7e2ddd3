# B195: the packing of one large commit took unbounded memory

- **Finder:** a model, by reading the code. An independent tester (a model) showed the crash loop.
- **Symptom:** A node with `packing.max_object_count=65536` planned one segment of 1.6 million objects, exceeded its memory limit, and did so again after each restart.
- **Cause:** A pack could end only after a commit, and a segment only after one that reaches all earlier ones.
- **Fix:** A pack ends at 1.5 times the maximum count. The objects of a commit are planned after their links, so a segment may end anywhere. Such a partial segment has a tip that is the oid of no object. Each reader only compares tips, so release 0.7.0 treats it correctly too. A large batch of the young tier is sorted topologically, and divided.
- **Failed attempt:** A limit on the plan, which leaves a larger commit in the branch packs. No later commit can then enter a segment. In one run, the pack of a clone took
  5.3 s instead of 0.5 s, a repeated collection 5.0 s instead of 1.8 s, and the node still grew by 139 MiB.
- **Rejected options, none measured:** A plan in a temporary file would still give a pack whose scrub, collection and repair take unbounded memory. A flag in the manifest would have to wait for `cluster upgrade`.
- **Cost:** A restart between two partial segments demotes them, and their objects are packed again. The list of unpacked commits still grows with their number, and a large pack that an earlier release has written stays whole.
- **Tests:** `refquorum-storage`, `packs::divides_a_large_commit_into_packs_that_are_closed_under_links`; `refquorum-git`, `packed::commit_walk::tests`.

## Regression: partial segments used up the free space

- **Finder:** an independent tester (a model), before the release.
- **Symptom:** A commit that did not fit twice took the free space from 116 to 42 MiB, and pushes to another repository were refused.
- **Cause:** The space check covered one partial segment, although the old file stays until the last. Each further attempt demoted them, and copied their objects again.
- **Fix:** The first part of a divided commit or batch needs the space of all parts. If the size of everything outside the segments does not fit, a traversal with the marks of a collection measures the commit.
- **Rejected options, none measured:** That upper bound alone would let large branch packs postpone a commit that fits.
- **Cost:** One more traversal per attempt on such a disk. If other writes take the space between two parts, the written ones are still demoted.
- **Tests:** `packs::divides_a_large_commit_only_if_all_of_its_packs_fit`. The first fix had also weakened `check_segments` to sums over several segments. It checks each one again, and a partial one must be full, closed under links, and followed by a real tip.

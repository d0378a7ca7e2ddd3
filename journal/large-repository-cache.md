# The cached large repository

**Decision.** The history is generated once per seed into thin packs and a snapshot of its recent trees. A cluster that has it is reused:
the generator recomputes the commits that earlier runs added to `main`, and resets the branches. The setup of a later run takes 3.3 s.
The first load is still slow, and the nodes set its pace.

## Problem

Each run generated and pushed a million commits, so no figure had ever been taken at that size. The generator also needs the trees of the
tip to build thin packs, and kept the text of 300,000 files in memory.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| State of the tip | A snapshot with the shared trees of about 1,300 recent commits. A file's text follows from its index. | Generating again takes 36 s. A clone from the cluster would make the setup depend on the node under test. |
| `main` in a later run | Its commits follow from the seed, so they are rebuilt until one matches. | A forced reset would demote segments, and the next run would push objects that the nodes have. |
| New data in a later run | `--seed` drives the traffic, and `--repository-seed` the history. | With one seed, agents push the same commits again. |
| Parallel generation | One thread computes the oids; one per pack compresses. | A thread per top-level directory would remove most of the serial part, but the load takes over ten times as long anyway. |
| Stock Git | All entries as one pack into `index-pack`, then `repack -a -d -b`. | `repack -f` was not run, so this repository is no baseline for disk use. |

## Measurements

Single runs on a 32-core VM with a load of 40 to 80.

| step | result |
| --- | --- |
| Generating a million commits | 36 s, 97 CPU-seconds, 1.3 GB |
| Building the Git repository from them | 15 CPU-minutes, most of it in `repack` |
| Loading the tree and 50,000 commits into five nodes | 44 s on 10 cores without builds, 91 s beside them |
| Stock Git 2.47, CPU-seconds for a million commits | Depth 1: 112. Treeless: 1.7. Blobless: 9.9. Full: 16.5. 100 behind: 0.06. 10,000 behind: 1.4. |

Each pack needs the previous one, so they are pushed in turn. At the rate of the third row, a million commits take about nine minutes; that
load has not been run to its end.

## Failures

- The first attempt ended after 60 s, the timeout of every setup step, while the nodes still validated the first pack. The timeout now follows the size.
- With Git's files backend, creating the 20,000 branches took about a minute, since each ref is synced. The repository now uses reftable.
- Keeping 300 simultaneous clones of 290 MB in memory is impossible, so `bench clones` hashes each pack as it arrives.

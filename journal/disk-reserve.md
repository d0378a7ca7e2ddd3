# Disk reserve

**Every write that a client can cause has a floor of free space, and the floors are ordered so that whatever a coordinator
admits, a majority can store.** Fairness uses a number that the index already has: the bytes since the last collection.

## Problem

With 0.1.0 and a tmpfs of 400 MiB per node, the 22nd version of a 17 MiB file was refused. That alone stopped no
node, because a large pack fails in its spool file. Pushes of 100 KB then went through the log: at the 122nd, all five nodes
exited with no free byte, and none started again, because the replay copies logged packs to data files.

## Why a small delta stores 17 MiB

Objects above 16 MiB are streamed, and a delta needs random access to its base, so validation stores them whole. This stays.
Keeping such deltas would make each read spool a chain of bases, and would not end the amplification: every fifth version
of a smaller file is stored whole too, and so is each delta whose base is collected. The limits count stored bytes instead.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Surviving a full disk | Retrying failed writes of the log and index: the node stalls, and cannot delete either | Refusing earlier, also for temporary files: one small pack may expand to 1 GiB during validation |
| Starting without a free byte | A ballast file: 0.1.0 wrote none, and it costs space in every backup | Deleting the spare log segments, and running with a smaller log |
| Fastest-growing repository | A table of decaying rates: new state, lost at a restart, and the writer returns as it decays | Refusing a repository once its growth exceeds the free space above the reserve |
| Which replicas must have space | Only the coordinator: with three full peers its vote stays undecided and blocks reads and the purge. All five: one full node stops all its groups | A majority, from heartbeats |

## Wrong guesses

- Replicas first applied half of the coordinator's growth rule. They collect at different times and so disagree on growth, which
  would let a replica refuse what the coordinator had admitted. All floors of replication now lie below all floors of pushes.
- With two full nodes in one site, each proxied its reads to the other, and clients got 503 although a majority was current.
  The proxy now skips a replica that is into its reserve.
- A replica without space repeated its fetch about every 7 ms. It now waits a second.
- A far coordinator that had not yet learned a new `max_stored_size` stored a commit under the old one. It now starts again if the
  settings change before its transaction commits.

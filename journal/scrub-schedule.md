# The schedule of the scrub

At 8 MiB/s, a pass over 15 TB took at least 21 days. That rate counted work: 512 bytes per entry, an eighth of the hashed bytes, and packs twice.
Pauses were added to the time of the work, pacing allowed about 15% of a core, and each restart read the whole index again.

| Option | Result |
| --- | --- |
| A higher constant | Small nodes pay for it, and a larger node still misses the week. |
| The stored bytes divided by a week, in the same limiter | The first plan. Packed data costs over twice its size, so a pass would take over two weeks. |
| A schedule of stored bytes, which shortens the pauses when a pass would be late | Chosen. Small nodes keep the old rate. |

The schedule needs no stored time: each run covers a sixth of the total per day, and the cursor names an index table or a data file. In the unit test's model,
whose thread verifies 100 MB/s, 100 GB take 10 hours and 15 TB take 144, also in 20 runs. No real pass over 15 TB was measured; it needs 29 MB/s of one thread.
Release 0.6.0 reads the cursor of a table as a file beyond the last, and so ends that pass after the index.

# One memory budget per node

Each task charges a reservation as its tables grow. Small tasks never wait, a large one waits once, and replication is never refused.
This replaced the two validation queues and the budget of request bodies.

## Problem

Growth of the peak resident memory in the tests of `tests/integration/limits/memory_budget.rs`, single runs on a loaded machine:

| Load | 0.1.0 | Budget of 512 MiB | Default of 8 GiB |
| --- | --- | --- | --- |
| 40 nested trees of 15 MB, the node that gets the pushes | 5.3 GB | 0.30 GB | 0.36 GB |
| The same, the node that serves the clones | 1.4 GB | 0.11 GB | 0.11 GB |
| 75 depth-1 clones of 300,000 files in 15 s | 4.4 GB | 0.58 GB; 60 refused | 3.3 GB; none refused |

The first two rows come from removing duplicates before an entry is queued, and the third from the budget. In 0.1.0 a clone exchanged
its task permit for one of 512 stream permits at its first keepalive, and kept its tables.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep the task permit until the end | Sixteen slow clones would stop all small fetches of a repository, and a permit has no size. |
| Reserve an estimate before the task | The size of a fetch is known only after its traversal. |
| Wait at every growth | Tasks that each hold a part would wait for each other. |
| Count in the allocator | It costs every allocation, and memory moves between threads and caches. |
| Estimates during the task, with one wait at 1/256 of the budget | Chosen. Its cost is that a task can be refused after part of its work. |

Replication may exceed the budget. Otherwise a repository that grew by many accepted pushes could never be copied to a new replica.

## Failures

- Listing each changed blob once per commit lost the previous versions at its other paths, and made a test's thin pack 24% larger than Git's.
  A blob is now listed once per previous version.
- A refusal after the first keepalive could reach the client without its message, because the HTTP server discards the buffered frames of a failed
  body. Such a response now ends normally, after the message.

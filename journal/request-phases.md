# Slow requests are timed by phase with a coarse clock

**Conclusion.** Every request sums the time of ten phases in 44 bytes, with the kernel's coarse clock. Only a request above
`slow_request_threshold` formats anything. The request ends with its response body, for the log and for the duration metric.

## Problem

After 4,000 pushes and two deletions, no log line named a repository, and a 53 s push logged nothing. A 10.9 s clone counted as
0.12 s, and a push as the time to its headers, which precede its commit.

## Options

| option | result |
| --- | --- |
| A `tracing` span per phase | Not built: each span allocates and takes the registry's locks, also for a fast request. |
| A timer object passed down the calls | Not built: it changes every signature between the handler and the replica. |
| A thread-local sum that is swapped in at each poll of the request | Chosen. A phase is one line, `let _timer = start_phase(..)`, in any crate. |

A timer measures the time that no other phase has claimed, so nested phases are counted once. The repository, token id and subject
are not kept: the slow path parses the request head again.

## Cost

In a profile of one node under the standard load at 8,000 reads/s and 150 pushes/s (22,000 samples, test profile, a shared and overloaded machine), the
timers, the request id, the tracking of the response and the slow lines had 0.17% of the samples. All reads of all clocks in the node had another 0.7%.

## Found by use

- A 60 MB push of 1,983 ms had phases for only 796 ms, because `upload` covered the waits for the client but not the spooling. It now covers
  both, and the line shows the remainder as `other`.
- An abandoned read logged all of its 4.7 s as `other`: its handler was dropped outside the poll, with the timer of the phase in which it waited.
- The connection takes a complete body as one frame and drops it at once, so its end says nothing about the client. The last byte of a frame above
  256 KiB is withheld, and the connection asks for it once its buffer has drained.
- An alert on `increase(corruptions_total)` cannot see index damage: the process restarts before a scrape, and the new storage counts from 0. A
  timestamp that a start sets when it finds a quarantine directory does.
- The lag to a peer is the age of the last complete poll of its changes. A difference of log positions would count the changes of groups that the two do not share.

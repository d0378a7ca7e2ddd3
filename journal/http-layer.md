# The HTTP layer

## Response headers before the commit

libcurl sends a POST again if a reused connection closes before the first byte of the response, so a committed push
could be reported as stale. Returning the response early is not enough: hyper polls the body before it flushes the
headers. The client's stream therefore signals each completed flush, and the body starts the commit only after one.

A node that proxies a push could stream it through, but the replica would then commit while its headers were still on
the way to the client. So the called node always receives the whole body, flushes its own headers, and only then
commits or forwards. This also keeps slow uploads off the peer connections. The cost is that a large proxied pack is
written to two spool files. The proxying node does not know the object format, and takes it from the first oid.

## Stalled uploads

10,000 stalled uploads of up to 128 KiB could hold 1.3 GB. A plain memory budget would let them cause refusals of
everyone else. Instead, once half of the budget is in use, every unfinished upload continues in a file.

## Pack generation

One semaphore for all fetches lets slow clones delay small fetches. Releasing and reacquiring a permit around each
write can deadlock, because identical fetches wait for one shared generator while they hold theirs. So a task
exchanges its permit once, without waiting, for one of a larger pool when its output exceeds 256 KiB.

## Cost of a read

Provisional: single 3 s runs with `wrk`, 256 or 512 keep-alive connections, on a 32-core VM at load average 60. The
CPU time is that of the called node, and includes its barriers.

| request | user | system |
| --- | --- | --- |
| `/healthz` | 7 µs | 15 µs |
| JSON ref lookup | 19 µs | 19 µs |
| `ls-refs` for one ref | 25 µs | 21 µs |
| scoped push advertisement, 4.5 KB | 27 µs | 24 µs |

The aim of 15 µs for a read was not met in this run, in which even `/healthz` exceeded it. The profile of `ls-refs` is
flat: half is the kernel, the allocator is about 10%, and no function of this project exceeds about 2%. The future of
a request has 2.5 KB, because the less frequent handlers are boxed. The figures need repeating on an idle machine.

## A client-side cost

One `git push` (2.47) of 20,000 new branches by wildcard took 269 s, of which 267 s were user time of the client.
Create that many refs with a ref transaction instead.

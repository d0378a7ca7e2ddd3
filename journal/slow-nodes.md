# Taking a slow node out of rotation

**Conclusion.** A node times a task on an event loop and a sync of its log, 20 times a second. It fails `/servingz` while that delay is above 5 ms and
four times the median of its site. The fastest node of a site cannot do so, whatever the load.

## Options

| Option | Verdict |
| --- | --- |
| A fixed bound on the latency of requests | Not built. An overload exceeds it on every node at once, and a node without requests could not measure its recovery. |
| A comparison with all nodes | Not built. An overloaded site would remove itself, and send its load to the next one. |
| A comparison of probes within the site | Chosen. The probe passes the queues of requests, and the log keeps getting other nodes' writes. A site with one node never removes it. |

Reports are up to a heartbeat old, so two nodes whose delays rise together could each find the other fast. A node therefore judges itself by the best
of its last three seconds, reports the worst, and ignores a report after two.

## Result

One run on a shared machine with 200 pushes/s and 5,000 reads/s, while `dev starve` gave one node a ninth of a core for 8 s. It measured 13 to 21 ms
against its neighbor's 1 ms, failed the check after 4 s, and passed it within about a second of the end. Its neighbor passed throughout. An integration
test blocks a node's syncs. A disk that is only slow was not tried.

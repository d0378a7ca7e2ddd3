# B608: a request that crashed its replica can end a majority (partly fixed)

- **Status:** fixed while all five replicas run, and open while one is down or if HAProxy repeats a GET on more than two nodes.
- **Finder:** an independent tester (a model), as a part of B472. No such request is known.
- **Symptom:** With one replica down, a landing that aborted its replica went to a second one, which left two. A proxied read stopped three replicas of five.
- **Cause:** The proxy tried every replica, the landing counted only its own broken connections, and HAProxy sent a GET to up to four nodes.
- **Fix:** `LostNodes` lists the nodes that have failed or become silent during a request, and travels in the headers of each hop. After the second loss, the request continues only on a node whose loss leaves each of its groups three voters. Silence counts, because a process that dumps core keeps its sockets. HAProxy does not retry a refusal that follows a loss, unless its node is isolated.
- **Failed attempt:** Applying that condition from the first loss on passed the script. But with one node down, it failed the requests in progress at each ordinary kill, which `rolling_upgrade::upgrades_killed_nodes_beside_a_dead_one` forbids (4 of 5 runs failed). Removing HAProxy's retry after a broken connection (B870) failed requests at ordinary kills too.
- **Left to try:** Both hold only if peers can tell a crash from a kill. A node could announce a panic or a fatal signal before it exits, after which the strict condition applies. That misses a kill for memory.
- **Cost:** A request that loses two replicas is refused, or has an unknown outcome if it is a landing.
- **Limits:** A client or a load balancer that repeats the request starts a new list. Nodes of 0.7.0 keep none.
- **Tests:** `failover::fatal_*`, in which a preloaded library stands in for the defect. `tests/known_bugs/run B608` shows the remainders.

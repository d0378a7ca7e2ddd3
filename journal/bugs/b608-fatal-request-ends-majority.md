# B608: a request that crashed its replica could end a majority

- **Status:** fixed.
- **Finder:** an independent tester (a model), as a part of B472. No such request is known.
- **Symptom:** With one replica down, a landing that aborted its replica went to a second one, which left two. A proxied read stopped three replicas of five.
- **Cause:** The proxy tried every replica, the landing counted only its own broken connections, and HAProxy sent a GET to up to four nodes.
- **Fix:** `LostNodes` lists the nodes that have failed or become silent during a request, and travels in the headers of each hop. The request continues only on a node whose loss leaves each of its groups three voters. Silence counts, because a process that dumps core keeps its sockets. HAProxy no longer retries after a broken connection, nor after a refusal that follows a loss.
- **Rejected:** Counting every unresponsive node would refuse the requests in progress at the loss of a site, so the other targets of the failed attempt count as available. A landing cannot do that, because its proxying replica may die after a loss that it has not reported. A record written at a panic would miss a kill for memory.
- **Cost:** With one node down, the requests in progress on a second that fails or pauses for over 1 s are refused, and its landings have an unknown outcome. So have the landings in progress on a site that fails. Through HAProxy, a GET on a node that fails gets 502, as through nginx.
- **Limits:** The first attempt is always made, so it can stop the last spare replica. A client that repeats the request starts a new list. A node that fails by itself during the first attempt of a request other than a landing is not counted. Nodes of 0.7.0 keep no list.
- **Tests:** `failover::fatal_*`, in which a preloaded library stands in for the defect, and `load_balancing::haproxy_does_not_repeat_a_read_whose_connection_breaks`.

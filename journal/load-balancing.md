# Load balancers and partial partitions

**Conclusion.** A node without a majority proxies to a peer whose heartbeat reports one. `/servingz` tells whether either works
for most groups. HAProxy polls it, and nginx asks it before each request.

## Problem

With `/healthz` as the check, one partitioned node failed 29 of 40 pushes through HAProxy: a push has three requests, and any of
them can meet that node. `/readyz` fails on a whole site during a move. A node that reached only its site neighbor refused
everything, although the neighbor had a majority.

## Relays

| Option | Verdict |
| --- | --- |
| Route replication messages through a third node | Not built. It changes the transport and the failure detector for a rare fault. |
| After a refusal, try any responsive peer | Not built. Every request would first wait 0.5 s, and a true minority would refuse twice in sequence. |
| Heartbeats list the groups without a majority | Not built. Each heartbeat would visit every group. |
| Heartbeats list the unresponsive nodes, and judge 15 sampled groups | Chosen. A healthy heartbeat grows by two bytes, and a request looks at one empty map. |

Two cases were not in the first design. A relay without a replica prefers the replicas of its own site, and so would send the
request back; peers without a majority are therefore the last proxy targets. And administrative writes claim no transaction, so
the rule "no claim, no effect" would have called a lost creation refused; its outcome is now unknown.

`/servingz` does not require every group. One group with three lost disks would otherwise remove all nodes from all load balancers.

## nginx

The free nginx has only passive checks. They cannot work here: a refused push has status 200, and so has the discovery of
protocol version 2, and each resets the failure count. A pack cannot be sent again once it has been streamed. So `auth_request`
asks `/servingz` of the nodes in turn, and the request goes to the node that the header `refquorum-node` of the answer names.
That costs a round trip within the site per request.

HAProxy's `on-marked-down shutdown-sessions` was left out: it would end the clones and pushes that a stopping node is finishing.

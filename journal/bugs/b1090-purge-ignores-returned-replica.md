# B1090: a purge of history ignored a replica that had returned during it

- **Status:** fixed for the step that failed. The other steps of an erasure still choose their replicas once each, and so does the copy of objects: [B1186](b1186-copy-ignores-returned-replica.md).
- **Finder:** a model, in one run of `rolling_upgrade::upgrades_killed_nodes_beside_a_dead_one` on a busy machine.
- **Symptom:** With one node dead, a `gc` began while a second was restarting, and a third was killed after that one was ready. It got a truthful 504, although three replicas ran throughout.
- **Cause:** `read_on_majority` called only the peers that were responsive at its start.
- **Fix:** It also calls those that have become responsive since. Each answer is still of one epoch, and of another node.
- **Changed test:** The node that answered ran release 0.6.0, which no fix can change. The test now excuses the message of the earlier releases, and only if three different nodes were stopped during the request. The new code has another message, so it has no such excuse. An independent reader (a model) accepted that.
- **Tests:** `majority_read::tests::calls_a_peer_that_returns_while_another_fails`, which tests the selection without a cluster.

# B33: a resumed memory snapshot votes with forgotten state (open)

- **Status:** fixed on a machine with a [generation counter](b033-generation-counter.md). Open on any other.
- **Finder:** an independent tester (a model).
- **Symptom:** A, B and C acknowledge an update while D and E are down. A resumes from an earlier snapshot, B and C fail, and D and E return. A, D and E serve the old value.
- **Why no check finds it:** take the same run without the update, in which A is only paused. A, D and E have the same memory, disks and messages in both
  runs, because only B and C know of the update. In the second run they are three intact voters and must serve, so they serve in the first.
- **Considered, not built:**
  - A stricter check at the start passes the script, which restarts the process. A resumed machine has no start.
  - The hypervisor's generation counter is the only input that differs. It needs a guest driver that exposes it, a check before every vote and
    reply, and a virtual machine to test it.
  - A node could stop voting whenever it has lost all its connections, until three other members have checked its mark. With two nodes down, one pause or
    partition of a third would then stop its groups until an operator acts.
- **Scope of that argument:** it excludes a fix that uses only a node's state and the messages of the three, and keeps them serving. It does not exclude another input.
- **Left to try, neither attempted:**
  - An exit at the `vmgenid` event. It is asynchronous, so it shortens the exposure without ending it.
  - A setting for the stop after a loss of all connections, which trades the availability with two nodes down for this case. It changes a safety rule, so it needs its simulation.
- **Expected failure:** `membership/resumed_snapshot_serves_stale_ref`.

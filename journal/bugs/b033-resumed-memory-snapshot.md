# B33: a resumed memory snapshot votes with forgotten state (open)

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

# B960: a repeated recovery restarted its seat copies

- **Status:** fixed.
- **Finder:** seed 10386 of the whole-node simulation. Its operator was then changed to wait for the copies, which an independent reviewer (a model) reported.
- **Symptom:** Each `cluster recover --accept-data-loss` started another generation, which discards the partial copies. A retry loop with a shorter period than a copy never ended.
- **Cause:** A group has fewer than three intact replicas until the copies of its recovery complete, and the plan restarted every such group.
- **Fix:** The command leaves a group alone whose members are running under their registered storage ids or are declared lost, and still have all the data of its sources, unless it has just reverted a ref there. If no group remains, it returns the current map version. The simulated operator repeats the command every 4 s again.
- **Limit:** While group 0 has no majority, a restart of another group restarts it too, because nothing else can change the map.
- **Cost:** None.
- **Tests:** `sequences::recovery::repeated_recovery_keeps_the_running_seat_copies`.

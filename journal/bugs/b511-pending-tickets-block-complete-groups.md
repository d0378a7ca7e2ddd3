# B511: after an orderly shutdown, one absent node stopped groups of which it was no member

- **Finder:** an independent tester (a model).
- **Symptom:** All machines of a 3+3+2 cluster shut down in order, and seven booted 3 s apart. Even group 0, whose members all ran, was refused until the eighth returned. After a power loss it served within seconds.
- **Cause:** A node discarded its ticket only if refusals made it useless, or if all of its seats could merge. The absent node counted as a possible grantor and prevented some merges, so five nodes retried for ever.
- **Fix:** A node also discards its ticket after 15 s in which one of its groups has no majority, all members of that group run, and group 0 can register the node. That time is 5 minutes while two or more occupants are absent. Discarding is always safe.
- **Rejected options:** Discarding at once would end the tickets of a cluster whose machines boot within seconds, as soon as the first five members of any group run.
- **Failed attempt:** With 15 s in every case, the five machines of group 0 that booted 20 s before nine others discarded their tickets, and 19 of the 21 groups of a dead node needed `declare-lost`.
- **Cost:** Such groups serve up to 15 s later than after a power loss, or 5 minutes beside several absent nodes. A slower boot of the whole cluster loses its tickets, so the groups of an absent node then wait for it, as after a power loss.
- **Tests:** `refquorum-membership`, `cluster_reboot_serves_every_group_that_a_power_loss_would`, which covers every boot order, fast and slow, and `first_machines_keep_their_tickets_until_the_long_timeout`.

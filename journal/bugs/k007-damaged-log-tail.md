# K7: damage to the newest log data looks like a shorter log

No promise is broken. The finding came from reading the code, and a model examined it again.

- **Behaviour:** A damaged last frame or a deleted newest segment opens without an error, and the votes in it are lost.
- **Why it is safe:** That is a rollback of one member, of which the fault model allows two per group. In the same boot, the witness has the position of every vote
  that was sent, so the node knows of the loss. After a reboot it has no witness. In both cases it merges before it votes.
- **Experiment:** A commit was acknowledged by three replicas, which were then killed. The log files of two were reset to their content before the commit.
  Those two and the two that had missed the commit refused to read the ref, and all five served it once the third had returned. That ran once with the
  witnesses and once without them.
- **Outside the model:** The same loss on three members, with a reboot and before any mark has recorded the position. [membership.md](../../docs/membership.md#limits-of-the-fault-model) states that.

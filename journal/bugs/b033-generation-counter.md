# B33: the generation counter reveals a resumed memory snapshot

[No message can reveal it](b033-resumed-memory-snapshot.md), so the input must come from the hypervisor.

| Source | What user space can read | Used |
| --- | --- | --- |
| `vmgenid` (`drivers/virt/vmgenid.c`) | No value. After an ACPI notification, the driver reseeds the kernel's generator and sends a uevent. A vote can precede both. | No |
| vmclock's `disruption_marker` | A field in a page that can be mapped. It also changes at a live migration, which loses nothing. | No |
| vmclock's `vm_generation_counter` | The field at offset 104 of that page, if bit 8 of `flags` is set. It changes when the guest is loaded from a saved state. | Yes |

- The check precedes every effect of a replica, not only its messages, because a node counts its own seat in barriers and commits.
- A snapshot between the check and the send is harmless: the resumed node repeats a message that the original may have sent.
- The process exits instead of merging in place, because its ballots, sequences and random state are duplicates too.
- The witness survives in the snapshot's tmpfs, so it includes the counter. A counter of 0 keeps the earlier format.

The tests change the counter in a regular file. No real hypervisor or driver has been tested. Without a counter the bug remains, as does its script.

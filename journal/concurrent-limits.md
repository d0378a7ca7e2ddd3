# Limits under concurrent requests

Pushes through different nodes exceed `max_stored_size` by at most 10%, by their pushed size. They use the allowances and the lock that already bound `max_refs_size`.

Each coordinator checks the limit against its own replica. Five concurrent commits of 75 KB stored 374 KB under a limit of 200 KB.

| Option | Objection |
| --- | --- |
| Check again after the replication | Concurrent packs count against each other, so all can fail, and their garbage uses up the limit for `retention`. |
| Reserve the bytes on a majority | A round trip per push, reservations that must expire, and still up to 5/3 of the limit. |
| Lock for every pack | Serializes all pushes of a limited repository. |
| **An allowance of 2% per node, and the lock above 1%** | A pack that holds the lock for over 15 s can lose it to another large one, and is refused. |

The lock's value carries the size of its pack, so small pushes cannot use the same room meanwhile. A delta that is stored whole is admitted by its pushed size,
because the stored size is known only after the validation. Its node still checks that against its own replica.

A scope's ref limit needed no change: its check follows the same admission, so the five allowances, 2% of `max_refs_size`, bound its excess.

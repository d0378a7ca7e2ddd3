# Diverged replicas

A replica that sees two transaction ids for one version of a name logs that, stops, and tells its peers. An operator resolves it on one
replica, and the result spreads as an ordinary snapshot with much higher versions.

## Problem

Version 0.1.0 votes from a restored machine image. `tests/fixtures/create-diverged` reproduces it: three nodes then list one value of `main`,
and two another, for ever. A merge takes only higher versions, so it dropped the other value silently.

Comparing the registers of replies is not enough for such disks. Their cursors have already passed the diverged register, so no reply
contains it again. The cursors of replicas and of anti-entropy therefore have new keys. The first start compares every digest once, and
exchanges all registers of the repositories whose digests differ.

## The way out

| Option | Result |
| --- | --- |
| Export one replica, delete the repository, and import | The deletion is itself a write of the stopped repository. It loses history and tokens, and cannot repair a catalog entry or the map. Not built. |
| Erase the losing replicas | Loses the acknowledged updates of other refs that only they have, and does not work if the kept side is the minority. Not built. |
| Raise the diverged ref's version by one | A replica that was down may hold a higher one. A late report of the old divergence would stop the repository again. Not built. |
| Raise all versions to the next multiple of 2^40 (chosen) | Old registers, votes and reports are recognizably obsolete, with no further stored state. A replica that returns later resumes by itself. A version then takes six bytes. |

A seat copy of a diverged repository succeeds, and keeps the mark. Failing it would block every other repository of the group, and importing nothing
would lose the data over successive disk replacements.

The `divergence` script runs four ways of detection through restarts, a new disk and a resolution. Every random schedule also checks that no
replica reports a divergence.

# Cluster version and rolling upgrades

## Problem

Four of five upgrades stopped every node. Each release spoke one peer protocol, and its first start rewrote `FORMAT`, so
there was neither a mixed cluster nor a way back. An old node also skips added fields, so it would ignore a setting that
it must obey.

## Decision

A new binary behaves as version 6 until an operator commits *prepared*, and group 0 then commits *active*. The rules are in
`docs/formats.md`. ALPN and `FORMAT` exclude old binaries. The harder case is a **new binary with an old map**: a node that was dead during the
upgrade speaks protocol 7, has a verified disk and unchanged epochs, and so would vote at once.

| Option | Result |
| --- | --- |
| Rely on the first heartbeat of a connection | It does not order requests, which have their own connections, or frames on a connection that outlasts a pause. |
| Raise every group's epoch at the activation | Fences frames only, and restarts every request in flight. |
| Let unprepared nodes prefer protocol 6, so that a negotiated 7 means prepared | The prepared step would close all connections between new binaries, and their requests would get unknown outcomes. |
| Put the version in every envelope | An added field costs each frame a table, for ever, and covers no request. |
| **Tag messages only until both nodes have exchanged their versions, in a wrapper of the peer network** | Chosen. It covers frames, requests and responses in one place, and adds no byte afterwards. The receiver holds a tagged message until it has the map, so the upgrade refuses no request. |

Only the chosen option was built. In the rolling-upgrade test with 1 and 25 ms round trips, 70 ms passed between the first raised `FORMAT` and
the last adoption of the active map.

## Wrong guesses

- *The confirmations of all nodes that are not dead suffice.* Three dead nodes of one group could continue it beyond a
  partition. The activation also needs three prepared voters of each group.
- *A node should refuse a map with a lower version, and group 0 should then repeat the upgrade.* Such a map results from a
  recovery from old images. The simulation deadlocked on its first seed: the recovering nodes chose the returned ones as
  sources, were refused as outdated, and never regained the majority that the repeated upgrade needed. Nodes now keep the maximum of
  all versions that they see, independently of the map's own order.
- *Raising `FORMAT` before each adoption suffices.* A running node of 0.6.0 that was marked dead stored the prepared map with
  its unknown fields. The new binary then had nothing to adopt, and ran version 7 on format 6. A start now raises it too.
- *No request fails while a node restarts.* A purge does, with 504, because it must erase the bytes on every replica.
- *A node that has reported version 7 keeps it.* After a restore from an older image, a request could reach it before the first
  heartbeat, without a tag, and so store data of version 7 under format 6. A review found this by reading the code. A request to
  an unresponsive node now always has a tag.

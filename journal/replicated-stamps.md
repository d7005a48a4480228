# Stamps that survive a failover

## Problem

A primary alone knew which objects the open sessions had used. Its successor therefore counted everything as used by them. One run that lasted for days, and one
failover, stopped all deletion in the partitions that had moved, and a rolling restart stopped it everywhere. An unswept entry also keeps its references in other partitions.

## Options

Only the chosen one was built.

| Option | Defect |
| --- | --- |
| Use the durable last-use times: spare what was used since the oldest session began | It costs nothing, and survives a power loss. But safety would rest on clocks. A full disk skips those writes, and recovery reconciles them only to the hour. |
| Make those times exact for each epoch | Each hit becomes a replicated write after each cycle, and a substitute's copies carry the present time. |
| Stamps as index records | An fsync for each hit and a second stream for each upload, where commits already limit the institute's day. |
| The client confirms everything again under a new session | It does not know what workers and nested tasks hold for it. |
| Stamps in the memory of every replica | Chosen. It needs no clock and no disk space, and each failure falls back to the former floor. |

## Design

Every answer already waits for a receipt from each backup, of a write batch or of an epoch check. The names travel in that batch, with the primary's epoch.
There is no new message or fsync. The backup receives 32 or 33 bytes for each name, and stamps it.

A node that becomes a replica starts with the former floor, and copies the partition's stamps from a holder that served up to the placement before. It then takes over that holder's
floor, or its horizon if that is higher, because it has forgotten what lies below. A node may skip placement versions, so the map itself says since when each replica has served.
My first draft required consecutive versions, with which two quick placements would have lost the stamps on both replicas.

Slots were indexed by a digest's last bytes, which spread each partition over the whole array. Merging whole arrays would have filled every node with the stamps of all. They now follow the leading bits,
in a sparse mapping whose resolution depends on the node's share of the partitions, up to 2^28 slots for the whole cluster. A transfer moves only its partition's range.

## Wrong guesses

- I kept the rule that a primary promoted during a cycle deletes only in the next one. With [shorter deferrals](gc-on-busy-nodes.md), a flapping node then moved partitions in both cycles, and a command reclaimed
  0 to 18 of 21 entries. References cross partitions, so only the stamps can have depended on that rule. It is gone.
- That reasoning showed a stamp which belongs to no answer. An entry that is retired or archived is stamped under its new key, for the sessions that hit the old one. A recovery can adopt that write from a primary that
  crashed before it sent anything, and the cycle then deleted a result in use. Such a request now stamps the backups first, in one more epoch check (`stamps_before_a_move` in tests/gc/test_guards.py).

## What remains

- If all replicas of a partition lose their memory before a transfer, as in a power loss or with a single store node, the partition is kept until the older sessions end.
- An open session still keeps all that anybody has used since it began.
- Slots fill. By arithmetic, at the 12,000 names a second of the institute's day on 32 nodes, two thirds of the older garbage shares a slot with a stamp after a session of 6 hours. That was not run.
  Backups' stamps use the slots too, so this comes twice as early as before.

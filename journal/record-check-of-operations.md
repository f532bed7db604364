# Checking `apply`, backups, ids, topics and wide stops on records

A model that wrote none of the runtime extended the [record check](record-check-of-streams.md), and tried each feature on real processes before it was merged.
The load average was 30 to 240 on 32 cores, so nothing here measures speed.

## The excuse for lateness was too loose

| it allowed | now |
|---|---|
| Lateness and accepted misses with no wait for a core still ended in `HELD`, unless `--timed` was given. | They fail every run. `--timed` also fails those that waits explain. |
| 20 ms of waits excused a miss, even of a message that had 3 s. | The waits must take a tenth of its time. |
| Any client's waits excused any miss. | Only those of the nodes, its sender or its gateway do. |

A wait of any thread of any node still counts, since a record does not say which threads a message needed. Each round now prints the share of its time that
such waits cover, pauses included in the ledgers' rounds. It was 0 to 24% in the rounds that were looked at.

## Where the new checks went

Ids, topics and backups joined the ledgers, so they meet groups, shared rules, spawning and every fault. A backup needs almost no checks of its own there.
The last states name the turns that counted, through each restore, and the old checks then find a torn group or a turn without its cause.
Only outcomes that were told while the command ran are left in doubt.

The ledgers' clients never stay stale, and their clusters are too small for relays. So `fuzz/fleets.py` and `fuzz/storms.py` record buttons and gateways instead.

`ledgers/prove.py` has ten more changes, for ids and topics, and all 25 were noticed. With the client's check of fences taken out, `fleets.py` failed
as `stop_skips_member` on both seeds that were tried. The checks of `cuts.py` and `storms.py` were not tried against a doctored record or runtime.

## Finds

| find | how | state |
|---|---|---|
| Restoring one zone that was cut off made the serving zones set their data aside when the link healed. After the first fix, so did one cell of a zone. | Reading, then a script | Fixed |
| A node with a disk from before a restore could never start again, and a zone that was down could not be given the same restore. | Scripts, and a record | Fixed |
| After a restore and a later blackout, a new stop button that first heard a node with an empty disk was disconnected for good. | An odd count of refusals in rounds that held | Fixed |
| A reader skipped records in silence when a second restore went back less far than the first. It got no gap if its place had left the retention. | Records | Fixed |
| A stale stop skipped a running member of a set that had been withdrawn and added again, and reported success. | Reading a comment that was false, then a script | Fixed |
| An added machine with no trip drove in a stopped set. After the first fix, so did one whose endpoint came in a later change. | Scripts | Fixed |
| A member that was added to a stopped fixed set in the upgrade from 0.5.0 drove. | A script | Fixed, but for an existing machine with no trip |
| Of two `apply`s at once, the second waited and then undid the first. Both reported success. | A script | Fixed |
| Retiring an interlock's holder closed it for good. Narrowing and widening `may_join` hung `apply`. A lost zone could not be given up. | Scripts | Fixed |
| A zone that was added after a backup does not join the restored cluster on its old disks. | A record | Left: it must start empty. |
| The nodes of a shard that keeps a changing set never rest: 120 wake-ups a second, against 20. | Counting | Left |

Random runs found nothing in ids, relays or resting nodes. They found nothing in `apply` either: its bugs each needed an order of operator's steps that `fleets.py` does not draw.

## Wrong guesses

- Jobs seemed to be delivered with no turn. The check had not given up what a crashed feed sent between a copy and its restore.
- A timer seemed to miss with no wait for a core. The check looked for waits when it was set, and not when it was due.
- An actor seemed stuck after a skewed restore: six of its last ten messages failed, most while two nodes were down. The check now takes all sends since the restore, less those. Its worst actor had 4 failures in 28.
- Timers of 15 s seemed lost. The record had ended before they were due.
- Seven quiet seconds seemed enough for a rest. Counting wake-ups showed that it takes about eleven, and longer after a stop.

## The run at 9a8161a8

Two soaks of 16 minutes ran at once, with seeds 16 and 24 and upgrades from 0.5.0. They had 3,009,327 turns, 129 changes of the fleet and 42 stops to 70 nodes. **The check did not hold: 67 of 77 rounds were clean.** It found [joins-1](bugs/joins-1.md) and two cases of [steps-3](bugs/steps-3.md). Seven late or missed operations had recorded waits for a core. Three failures were the rig's own, and were [mended later](record-check-of-0.6.0.md#faults-of-the-rig): a reused process id, a `replace` onto a node that was being wiped, and a lost brake at a gateway that had begun to close.

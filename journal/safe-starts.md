# What has no history starts safe

0.5.0 could let a machine move after a stop in five ways that had one cause: a shard with no record of something took that to mean that it had not happened. All but the last were first found by reading or in one record, and then confirmed on real processes, 3 or 4 times of as many each.

| | What was missing | What 0.5.0 made of it |
|---|---|---|
| mends-3, rests-7 | A new keeper had no note of a set's members. | They were there from the first start, so none needs a stop. |
| tools-7 | An appended shard had no page for a rule that had left the file. | There is no such rule. |
| records-6 | A keeper's copy had no holder. | The lane is free. |
| | A zone had three empty disks. | It is new. |
| | A restored shard had no stop. | There was none. |

[Shared rules](recounts.md) have an entry of their own.

## Sets

Three fixes of tools-8 each tried to tell a first start from an edit, and each left another way. The last asked the file's first shard, which made a first start wait for another zone (rests-11).

| Option | Verdict |
|---|---|
| Ask every zone whether anything has history | Not built. It makes rests-11 worse. |
| Every new set starts stopped, and the warden notes the members that it has stopped | Built first: 127 lines deleted and 60 added. But the warden remembers a member whose own shard has lost its disks, so that one got no stop. And at a first start every member enrolled with every keeper. |
| Every new set starts stopped, and a member is new if its *own* shard has no note of it | Chosen. The warden's list, its wait and the question to the first shard are gone. A new member that gets all its stops at once need not enter. |

The price is one resume at a set's first start, and after the upgrade from 0.4.0.

## Empty zones and appended shards

Both are a first start that lacks what older nodes know: that the shard has run, or that an interlock outlives its file.

| Option | Verdict |
|---|---|
| A first start needs every zone's answer | Not built. A port is commissioned a zone at a time, and rests-11 was listed as a bug for less. |
| The keeper's nodes refuse to start when shards are appended | Built as a prototype. It takes the old cluster down, and a new zone on new nodes starts all the same, now with nobody left to tell it. |
| A new leader holds ordinary work until an older shard has sent its pages | Tried for 0.5.0 and left out ([tools-7](bugs/tools-7.md)). |
| Nodes brief each other before a first election, and wait 2 s for silent zones | Built first. The election was unchanged: a node only held back its frames. It left [mends-6](bugs/mends-6.md). |
| Nodes brief each other, and informants are part of a first start's roll call | Chosen. |

Each node's informants are at most nine, so a first start of 1,000 nodes opens 9,000 links and not 500,000. That size was not run.

**A wrong guess: that the last case could not be closed.** A zone on empty disks that reaches no informant has the same files, disks and packets as the first zone of a new cluster. We took it that one must serve, so both did, after 2 s and with their machines stopped. Two independent tests (models) had a machine without a trip drive there. Informants then said how long they had known of each shard, so that the zone could learn of its earlier life and stop again. We thought that only a logged layout would end the case, but the zone that holds that log would meet it too.

Neither has to serve. A first start already waited for every node of its zone and for other zones' spares, `status` already named them, and `go-on-without` already ended the wait. Adding the informants to that list took three lines, and the timeout, the ages and the second stop went. The price is one command for a port that lists zones before they exist, and a wait when a shard is appended while an informant is down. A zone still passes for new if its informants have lost their disks too; a cluster of one zone has none.

What went wrong on the way:

- Frames that came before a briefing were dropped at first. That made a simulated first start 15 ms longer, and broke a test that counts on the phase of the tick. They are now held.
- Four tests took the links between zones for unopened, as in the attempt for 0.5.0. Closing those in the fixture of all tests hid two bugs, as a review pointed out. One is mended: a receiver asked a dead leader for its floor for ever, because word of the new one was lost, where an unopened link had queued it. The other is [mends-5](bugs/mends-5.md). The remaining two tests now send their message unbatched, so that it leaves before their cut.

## Restores

"Nothing on a disk says that it was restored" was the reason for three open bugs. It is true of the bytes, but a file system also keeps when each file was made, and no copy keeps that.

| Option | Verdict |
|---|---|
| Stop every machine after any full stop | Sound, and not built. A planned stop would supersede accepted work and cost a resume everywhere. |
| Note the inode number | Not built. ext4 reuses one at once. |
| Note the time of the last change of status | Not built. A `chown -R`, which container platforms run at each mount, changes it. |
| Note the creation time of the pool's directory | Built first. An independent test (a model) put the copies back over the live directories, as `rsync` does, and the machine drove. |
| Note the creation time of a file that each start makes anew | Chosen. |

One copied disk is within the assumed faults and changes nothing, so nodes can move to new disks one at a time. A shard counts as restored if it elects a leader while two members' disks are copies, empty or out of date. That also covers `go-on-without --accept-loss`. A needless stop is the only cost of a wrong yes, which takes two nodes that die between the two writes of the same start.

A rolled-back volume keeps its creation times, and a backup from 0.5.0 has no note. For those the manual has the operator write the note by hand. A machine with no trip has no default stop, so nothing stops it.

### seats-3 again

Its "no fix is possible" was too strong: the shard waits only because it cannot tell a restore from two lost disks. But a creation time says "copy", and not "the operator accepts a loss". If all three nodes were moved to new disks and two copies were bad, going on would drop turns that the old disks still have. So the wait stays until a restore is an order, and a backup that is one cut never meets it. 0.7.0 [ended it](bugs/seats-3.md).

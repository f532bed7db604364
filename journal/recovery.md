# Recovery on slow disks, full disks, narrow links and radios

[bounds.md](bounds.md) has the first design, which missed each of these. Real-process figures are from a 32-core machine at a load average of 30 to 80.

## Stops on a disk that does one sync at a time

With 4 ms a sync and 60 MB/s, 0.7 to 4.8% of stops were late in rolling restarts. Reading the pacing code gave two causes, and a trace of every sync gave a third.

| Cause | Change |
|---|---|
| A disk was slow only if its quickest sync *ever* was. One that turned slow was never treated so | The quickest of the last 16 |
| An ordinary frame could begin between two entries of one stop, or queue behind a piece, and had up to 2 MiB | Ordinary frames are pieces too, and wait until the disk is idle and no stop waits |
| The size of a piece had been learned while the disk was fast. Each 1 MiB took 22 ms, and the size halved only every fourth | It starts again from the least when the disk turns slow |

After the first two, `slow-disk-restarts` confirmed 99.62 to 99.84%. In the traces, most of the slow stops stood behind such a piece, and the rest were on the node that was catching up. After the third, six runs confirmed all 19,132.

Not built: holding a stop's frame back until the device is idle, so that it gathers all of its entries. That saves a sync on a device that does one at a time, and doubles the wait on one that is only far away. The store cannot tell them apart cheaply.

## Resuming a transfer

| Option | |
|---|---|
| Remember the edition, and have the source keep its bytes | Does nothing for the source's restart. That usually brings a full election, after which an old snapshot needs a new safety argument |
| Serve the snapshot that is on the source's disk | Also needs the log since, which a restarted source has only on disk |
| Cut both snapshots by content, and reuse blocks by their hashes | Chosen. One mechanism covers both ends, and the kept bytes need no checksum, sync order or epoch |

`fastcdc` cuts and `blake3` hashes. A faster hash without collision resistance would let a message's author choose what a replica reuses. The file of fetched bytes becomes the snapshot, so nothing is written twice and the disk's bound stands.

With a restart halfway through 30 MB, the node received 1.20 to 1.23 states, against 1.18 with none. A state of small actors that all change between two snapshots gains nothing when the source restarts.

## Refused writes

3.7% of heavy writes had been refused. With one shard of 500 MB, the refusals came in two seconds of each catch-up. The log grows by twice what a write carries, and at the fetch's limit of 100 MB/s the kept log was three quarters full before the snapshot had crossed. The limit now lifts while the log fills faster than the fetch advances. Three runs of three kills refused 7,643 writes before, and 733 and none after. The 733 came two seconds after a start, and were not traced.

Freeing each piece of a snapshot once it is written took the peak of a 200 MB run from 885 MB to 759. Collecting mimalloc's free pages near the limit changed a 300 MB run's peak from 1,282 MB to 1,291, and was dropped.

What remains is processor time. While other work took the load average past 130, snapshots fell behind and nodes shed normal messages, up to half of them for a minute.

## A full disk

| Option | |
|---|---|
| Start without writing | Needs records that change lineage. The node could still run only until its segments were used up |
| A ballast file that is deleted when the disk is full | The filler takes all of it at once |
| A reserve that gives each write what it needs, and takes back what is freed | Chosen |

Against a program that refilled the disk every 10 ms, the first version left a node dead in two of 33 runs. Its log was not kept, so the cause is inferred. A start removed its old drafts without taking their space back, and then drew 16 MiB for one write, which the filler could win. A simulated disk that is robbed every 50 calls still won a whole draft, between its removal and the reserve's growth. So a draft now goes back 128 KiB at a time. 20 further runs had no failure.

## The end of a catch-up on a narrow link

At 20 Mbit/s, two of three runs collapsed, with a quarter of all stops late and `lost_brake`. The simulator showed the beginning, frame by frame. The snapshot was not to blame.

- An equipment replica that had its snapshot, but not yet the entries since, saw no record of new stops and bid. Each vote brought it all that it lacked: 360 KB in 50 ms. It no longer bids while it catches up.
- The last 32 KB of a catch-up left in one burst. They are now asked for too. That alone made no difference.
- Leaders repeated all uncommitted entries every 3 ms. Charging those repeats by the byte did not stop the failures, and added nothing once the [send window](send-window.md) paced by rate.

The first change and the new window were tried together, so their shares are not known. Eight simulated wipes then had one late stop in all, against 5 to 18 each.

The node still received 1.30 to 1.35 times its 6 MB with no other traffic. Wrong guess: headers on small chunks, but chunks of twice the size gave 1.30. A capture showed slices with parity. A follower that waits for a snapshot reports the same gap again and again, which the leader took for a lossy link. Without that it is 1.12.

## Handlers that turn slow

The leader is alive, so nobody took over, and turns that came back too late to count were never timed. With handlers of 50 ms the node kept the lead, and 62% of stops failed. Now the leader gives the shard away at the first sign, and the node stands aside at the second. One sign is not enough for that: a stalled virtual machine sometimes stops inside a handler. From 10 to 100,000 times slower, all 252 stops of each run were on time.

## Lifts over a radio

Of 5,871 valid lifts to three busy cranes, 13 were lost on the way to the gateway. A repeat came after 35 ms and two round trips, when the lift was stale or the next stop had superseded it. A round trip of 4 to 12 ms is too long to wait for, so a control command goes twice, 2.5 ms apart, unless it is answered first. Then 3 of 23,362 were lost.

Wrong guess: that this was all of it. With 15 gateways and 50 stops a second the drill looked right, but a test of one idle gateway failed, since the copy went on the lazy lane.

The other 31 failures of those 23,362 never left the actor. A planner's valid lift waited behind its own earlier lift to the same crane, which a rule held for its whole deadline, and went stale meanwhile. That is 0.13% at the rates of `radio`, and no link is to blame. Letting the held lift give way would cure it. It was not built, since later traffic would then displace accepted work.

# Groups take turns, on a forecast

This design lost to [bookings](group-bookings.md), which replaced it. Commit a434918 has it.

## The problem

Nothing reserved the time for which a group holds its actors. Offered 1,000 groups of four a second on 24 carriers, the simulator
delivered 121 a second, and at 8,000 one group in three seconds. None was refused. In `crossing`, 13% to 32% of each kind were
accepted and then missed. Three turns of 20 ms in a row were accepted with a deadline of 60 ms.

## Options

A model without processor time gave these shares of failed groups on `crossing`:

| design | failed | messages a group |
|---|---|---|
| 0.3.0 | 17% | 29 |
| one order, numbered at reservation | 6.7% | 25 |
| one order by release, with short holds | 0.01% | 25 |
| slots that the decider books, with grants | 0.01% | 44 |

Slots are the only design in which acceptance is a proof. They were not built: they cost half as many messages again, and the peak
is short of processor time. We built an order with grants (`leader/roster.rs`), and each shard books its own actor by a forecast
(`leader/rounds.rs`). Neither adds a message where groups do not compete, or changes what is logged.

A grant is the old word "ready", which can now be taken back. Nobody waits for the answer to that. If the decider has said go
meanwhile, two groups may collide, and a new round settles it as before. So whole-or-nothing rests on nothing new, and the model check is
unchanged. The first round's word to go no longer waits for a commit, since it voids no vote.

## Which order

Simulated `crossing`, 4 s, one run each of about 2,000 groups. The rows with a dagger have a fifth of its single messages. The
variants were switches in a working tree.

| order | refused | missed |
|---|---|---|
| 0.3.0's | 1 | 321 |
| by window; after half of its slack a group waits only for those that have begun, and in its last 10 ms for nobody | 33 | 44 |
| and those past half go by deadline † | 67 | 112 |
| smaller first; those past half go by deadline † | 36 | 67 |
| smaller first † | 20 | 16 |
| and for nobody in its last 20 ms † | 17 | 129 |
| **smaller first, and for nobody only at its last start** † | 3 | 3 |

The wrong guess was that one strict order would do, as in the model. Its holds are about half of ours, because it hands a sequence on before
the commit and lets replicas vouch for votes. With ours, the chain of waits through the wide groups fills nearly all the time, and
every group sat out half of its window. Small groups have to fill the gaps. The second wrong guess was that a late group should push harder: every
collision costs both groups a round, and makes others late.

Shards see a send time differently by a fraction of a millisecond, so any sharp order has pairs that two shards rank oppositely, and
that wait for each other. Near the edge of a tie, neither goes first.

## The forecast

An actor's groups cannot run back to back, since each also waits for its other actors. On the 24 carriers an actor is held for about 30% of the
time when the queue is full. So a rival counts as one hold at the head of the queue, and as up to ten deep in it. That is a
judgement and no bound. It refuses some bursts on the same few actors that would have fitted.

A shard takes every member of a sequence to cost what its own does, so the dearest member's shard books enough for all. If only that guess
fails, the member is waitlisted, and the decider, which hears the real costs, refuses the group when they cannot fit.

One old fault showed: a decider's answer to a late voter waited for a lazy entry, so members of a refused group could miss first.

## Results

Simulated, one run each.

| groups offered a second | 250 | 500 | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|---|---|
| delivered, before | 249 | | 121 | | | 0 |
| delivered | 249 | 453 | 432 | 448 | 439 | 432 |
| missed | 0 | 0 | 0 | 0 | 0 | 0 |

| `crossing` | pairs | lanes of 7 | platoons of 20 | switches of 160 |
|---|---|---|---|---|
| delivered before, 4 s | 87.3% | 80.1% | 68.0% | 78.3% |
| delivered, 15 s | 99.4% | 99.0% | 96.7% | 93.6% |
| accepted and then missed | 0.2% | 0.8% | 2.4% | 5.0% |
| delivered, as committed | 99.2% | 98.1% | 96.7% | 93.2% |
| accepted and then missed | 0.3% | 1.5% | 2.5% | 6.4% |

The committed version asks a long rival to let go earlier, which an accepted group with a narrow window needs. In its run one stop of 624 was
late, and in the other none. It delivered 440 groups a second of 1,000 offered, and 407 of 8,000.

The short runs of the table of orders had flattered the winner. In `heavy-groups`, 16 of 1,000 convoys are now refused that all fitted before.

The peak's groups alone, on 200 nodes for 6 s, were all delivered, with 39.2 datagrams a member before and 39.6 after.

## What is left

The aims were 780 a second and 99.9% of every kind in `crossing`. Both need shorter holds. Handing a sequence on before its commit needs votes that name the
turns that they followed, and a change to the model check. Granting an actor to the next group as soon as its holder has voted was
rejected on paper: groups would again hold some actors while they wait for others.

# Stops on hosts that lose time

## The problem

[The third run on 200 machines](where-the-time-goes.md#c843d77d) looked like a regression. Default stops rose from 11,018 to 20,394, over 0.1% of stops had no brake on record, and two reports were late. And 11.6% of stops did not brake in time, which is 1.1 times the probe's share, where 0.7 is wanted.

`drill-merge --timeline` now writes out what each host's result holds. All that follows on those runs is from its tables.

## It was no regression

The twenty buttons had worse hosts. 975 stops were sent while one of a button's cores lost over half of its time, against 304 in the run before.

| stolen from the button's worse core in those 200 ms | d139a296: stops | machines of each that never ran it | c843d77d: stops | machines |
|---|---|---|---|---|
| up to 4% | 19,467 | 0.06 | 22,206 | 0.06 |
| to 12% | 5,662 | 0.25 | 4,383 | 0.22 |
| to 30% | 3,885 | 0.31 | 2,097 | 0.49 |
| about 30% to 50% | 1,914 | 1.4 | 1,572 | 2.2 |
| to 60% | 220 | 5.7 | 590 | 10.9 |
| more | 84 | 33.7 | 385 | 22.9 |

The newer is worse in the middle bands and better in the last. The older build's rates above 50%, in four bands, give 15,800 machines for the newer run's stops, which had 15,200. Of stops that first braked somewhere within 6 ms, 0.06 machines each never ran them, against 0.09 before. Three buttons sent 239 of the 313 stops that half of the actors never ran, and most of those first braked anywhere after 16 ms or more.

## But a late stop never left

42 stops braked no machine at all, and 20 in the run before. Every one was whole, and sent while its button's host noted a loss of over 50 ms. The drill backdates a stop to when it was due. So a button that woke 20 ms late had its stop refused by its own client, as `deadline_too_short`, and no trip left. Any program that dates a stop by its sensor has that gap.

An overdue safety message to an actor now leaves, with a deadline that ends as it does. Its trip brakes, its shard refuses it, and the gateway's default stop sets the latch. Keeping its own deadline would have had the sender give up on it at once, and report `Unconfirmed` where it can know better. One that is over 10 s old is still refused at once, since no gateway would take its trip.

## The two late reports were probably the checker's

Both were to one carrier, and were read in one batch. Just before them it was a member of a group whose other members' hosts, 67 and 68, stalled throughout. A report may wait for its actor's group, and says for how long. The checker believes that only after a turn in a group. Across hosts it had dropped all turns that do not count, and so those of every group that fails. The digests no longer show whether that group failed, but a made-up record of that shape gave the same false alarm. Digests now keep such turns.

Swarm seed 7310370 was another false alarm. A report lay in a held actor's mailbox in good time, and 400 ms later all nodes lost power for as long again. No node can time that, so the stated wait left it out. The excuse for that first took any two absent nodes for a full outage. An independent reader (a model) saw that a survivor keeps the time, so it now needs all three.

## What is left of the brake's tail

| the 3,623 stops that did not brake | |
|---|---|
| Never sent | 42 |
| Nothing braked anywhere for 12 ms: the sender's host | 396 |
| All gateways of some host were late | 1,862 |
| Only some gateways of a host were late | 1,323 |

**Replicas, takeovers and hand-overs cost little.** Among stops that left promptly, a host's gateways were late 3,064 times. At the rates seen while all three replicas were calm, with the same time stolen from the gateways' hosts, that would have been 2,882. In the simulator, with 14,438 stops on 12 seeds, 1,690 did not brake. With both followers' trips sent at once 1,645 did not, and with all three 1,647. That is not worth twice the packets, and was not kept.

**The last row is ours, and [we had called it the host's](cost-of-takeovers.md).** One host's gateways braked after 6.9, 6.8, 13.1, 6.8, 36.5 and 6.7 ms. Their trips leave in that order on one path, so all six were there after 6.7 ms. In 85% of such cases the late ones were not the last to be sent. A real-time thread wakes on the core where it last ran, even if the hypervisor is withholding that core and the other has just taken the packet.

## The question for real hosts

Does a second I/O thread on another core, waiting for the same packets, brake those machines in time, and at what cost? The simulator freezes all of a host's cores at once, and our own machine loses too little time. Only a few hosts in a hundred are in a bad spell at any time, so it takes about forty to meet some. Noise moves from minute to minute, so one run changes each second between no twin, a twin in spells and a twin always.

## On forty hosts

A fifth of the peak with no fault, and 40 or 60 stops a second, in `checks` builds. Stops due in a second's first 200 ms or last 70 are left out. The hosts cost 23 core-hours.

| run; the probe's late share | the clients have | stops | not braked in 20 ms | of those, only some of a host's gateways | not confirmed |
|---|---|---|---|---|---|
| 240 s; 9.5% | one thread | 2,361 | 13.3% | 135 | 5.4% |
| | a twin in spells, which avoids the first thread's last core | 2,373 | 11.0% | 60 | 4.2% |
| | that twin always | 2,322 | 10.1% | 75 | 5.7% |
| 120 s, calmer; 3.7% | one thread | 1,812 | 2.9% | 20 | 3.7% |
| | that twin in spells | 1,734 | 3.3% | 13 | 5.9% |
| | always | 1,749 | 3.0% | 14 | 4.7% |
| 360 s; 8.8% | one thread | 3,278 | 9.4% | 114 | 6.5% |
| | one thread, of ordinary priority | 3,078 | 11.5% | 201 | 6.8% |
| | a twin, both of ordinary priority | 3,181 | 9.9% | 117 | 7.3% |
| | that twin always | 3,175 | 6.9% | 54 | 8.1% |
| | **a twin always, and each held to its core** | 3,017 | **6.0%** | 44 | 7.7% |

- **Holding both threads to their cores was best,** at 0.64 times one thread's share and 0.69 times the probe's. It was kept. Late stops come in bunches, so allow a fifth either way.
- We guessed that ordinary priority might do as well, since that scheduler avoids a core that is being withheld. It was the worst.
- **Confirmations pay a little.** With a raised twin always, their median rose by 0.6 to 1.0 ms. More were late in six of the seven rows with a twin, by about a point, which is also each row's standard error. Turns began no later. Probably the twelve raised threads of a host's gateways hold up the node that shares their two cores.
- So the twin is on duty only in spells, where the median rose by 0.0 and 0.3 ms. In the calmer run it gained nothing. Spells and holding to cores were not measured together.
- The gateways took 1.26 cores with a twin for three fifths of the time.

Only the client's own wake-up is covered. A program that takes signals on a thread of its own wakes once more, and the drill's gateways do not. The twin was not measured on a host with more than two cores.

What is left is a host whose packets do not arrive at all, since its tunnel or both its cores stand still. The probe has that too.

## What was left alone

- [queues-1](bugs/queues-1.md) and [strain-9](bugs/0.6.0/strain-9.md) cost confirmations and takeovers, and no brake.
- A sender that froze between two packets cost about a dozen stops their brakes. Sending first to every third node would cover all shards sooner, for 0.04 points.

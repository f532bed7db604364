# Narrow groups go ahead of wide ones, and doubtful groups are waitlisted

## The problem

On 200 machines, 87% of groups of four and 42% of groups of 300 were on time. Nine in ten of the failures were refusals as `overloaded`, with five sixths of the processors idle. The simulator repeats that with `noisy-network`, `noisy-hosts`, and 200 nodes whose packets stall. An earlier study there had found:

- With no wide groups, no group of four failed. A wide group booked 67 ms and margins, and used 16.
- A takeover in any member's shard voided all votes: 143 times in 250 wide groups.
- A trial that only tuned the estimates and overbooked took groups of four from 92.1% to 99.7%. But accepted groups that missed rose from 11 to 23.

A trace of each decider's steps showed two causes, which tuning cannot separate:

1. **Estimates refuse.** One spell of delay takes the planned hold of a group of four from 20 ms to 100, for seconds. The true hold is over 50 ms only during the spell.
2. **A wide group passes its slowest shard's trouble on to everyone.** One host stalls for 100 ms. The wide group keeps its grants or its holds at 160 other shards meanwhile, and a dozen groups of four run out of time behind it.

## Options

| design | |
|---|---|
| Shorter estimates, and overbooking (the trial) | Measured below. It calls groups accepted on a guess, so its failures are broken promises. |
| Waitlist what cannot be promised | Chosen, for the first cause. |
| A waitlisted group cuts in ahead of bookings that can bear it | Built, and dropped: beside the layers it gained nothing that these runs could show. |
| A narrow group makes a wide group's shard take its vote back | Not built. It needs a logged round for each shard, and a wide group would seldom have all votes at once. |
| **A narrow group's turn goes ahead of the wide group's provisional one** | Chosen, for the second cause. |
| A wide group has no booking at all | Not built. Wide groups nearly always share actors, so they still need one order, and clients would lose `Accepted`. Booking only among wide groups costs two waits, which the release usually hides. |
| A wide group runs at its release, with no word to go | Not built. A decider that is cut off beforehand would leave every actor held, as in [the first design](groups.md#the-blocking-that-remains-and-a-wrong-first-version). |

## How going ahead works

Plain turns already went ahead: the wide member runs again after them, and replaces its turn. A narrow member's turn may still vanish, so the log keeps three runs: the wide one and the narrow one on the actor's state, and the wide one on the narrow one's result. The third is stored inside the second, and replaces the first if the narrow group counts. No operation was added to the log.

Three things follow.

- **A wide commit waits for the narrow verdict**, at that actor alone. To the decider that is a slow voter. An abort need not wait.
- **Two groups could have different orders at two actors:** the narrow one goes ahead at the first, and the wide commit reaches the second before it runs there. Votes therefore carry eras, and a narrow group that straddles one gets a new round. That cost 0.2% to 0.6% of narrow groups a round. We had guessed 2%, and planned an era for each actor, which was not needed.
- **Each can wait for the other**, if the narrow one has run at one actor and cannot pass at another, after a takeover for example. It then gives way when its hold should have ended.

The model check has all three, with `--wide`. It has waitlisting with `--spells`.

## What each change gave

Simulated, on seeds 1 and 2, with the changes as switches in one build. `noisy-network` ran for 20 s with 3% of its single messages and no gateways. The 200 nodes ran the peak's groups for 10 s beside 1% of its other traffic. Each host's packets stalled 30 times a second for 1 to 100 ms, by a Pareto law with exponent 2, and syncs took a median 1.4 ms.

Each cell is the percentage on time, and in brackets the groups that were accepted and then missed.

| | `noisy-network`: 831 of four | 422 ordered | 192 of 60 | 200 nodes: 1,988 of four | 993 ordered | 99 of 300 |
|---|---|---|---|---|---|---|
| before | 78.3 (1) | 90.8 (1) | 80.2 (0) | | | |
| the trial | 98.3 (14) | 99.3 (3) | 98.4 (3) | 99.8 (4) | 100 | 100 |
| joining, waitlisting and cutting in | 98.9 (4) | 100 | 99.5 (0) | 99.35 (7) | 99.9 (1) | 100 |
| joining and layers | 89.4 (2) | 97.4 (1) | 73.4 (1) | 99.7 (0) | 99.9 (0) | 94.9 (0) |
| **joining, layers and waitlisting** | 99.9 (1) | 99.5 (2) | 100 | 100 | 100 | 100 |
| and cutting in | 100 | 99.8 (1) | 99.5 (1) | 100 | 100 | 100 |
| and no wide hold by ticks | 100 | 99.8 (1) | 99.5 (1) | 100 | 100 | 99.0 (1) |

So waitlisting cures spells and the layers cure stalls, and neither is enough alone. With layers, a wide hold that goes by ticks harms no narrow group, so it stays: it wakes fewer nodes.

## Wide groups under heavy stalls

On real machines a tenth of the hosts freeze for 10 to 100 ms at a time. Each of a wide group's four waits for every shard then lasts as long as the longest freeze. To see that, all of 60 simulated hosts stalled ten times a second, for 3 to 100 ms by a Pareto law with exponent 1.2. Only 75% of stops are confirmed in time there, so it is harsher than the real machines. Groups of 150 came five times a second.

Each row is three runs with 303 wide groups, so a difference under 5 points may be chance.

| | wide groups on time, % | median, ms | groups of four, % |
|---|---|---|---|
| layers, waitlisting and joining | 65.7 | 234 | 97.4 |
| **and all of the changes below** | 77.6 | 209 | 97.7 |
| without grants ahead of the release | 72.0 | 237 | 97.8 |
| without grants behind a group that has voted, and new eras | 75.3 | 225 | 97.6 |
| without bookings that may come late, and later lapses | 74.3 | 225 | 97.6 |
| without twice the patience for narrow holds (so that was dropped) | 76.6 | 219 | 97.5 |
| without squeezing in groups that are already too late (dropped) | 78.9 | 204 | 97.2 |
| all, and no hold by ticks (so that needs a calm network now) | 81.2 | 195 | 97.8 |

The early grants hide one wait behind the release, and another behind the last group's vote. But then the next group's turns run just before the last one's commit ends their era, and nothing could pass them. So a decider now tells its members that it is still undecided in the new era, after a commit that shows it still leads. That also serves wide groups that run side by side on different actors.

## What waitlisting broke

`member-moves-behind-a-long-turn` has no fault, and accepted groups missed on 6 of 24 seeds, where none had before. The first form waitlisted a group whatever stood in its way. Behind a timer of 40 ms it began early, got stuck, and held actors that accepted groups had booked. Some were even accepted on their second try, with the timer still running.

| change | seeds that fail |
|---|---|
| what has been waitlisted is never accepted, and no group is waitlisted whose actor has a long timer | 6 of 24 |
| **nor one whose worker has no time now** | 1 of 33 |

The first guess was wrong because the timer was another actor's. In the seed that is left, the trace shows no waitlisted group near the miss. So a group is now waitlisted only for delay and for other groups, which pass, and never for work, which does not.

## The whole scenario

`noisy-network` at its full load, on the fresh seeds 5101 to 5104: 852 of 855 groups of four were on time, 99.1% on the worst seed, and all 397 ordered and 184 wide ones. The three that failed had been accepted, and missed in a spell.

## What is left

- **Four waits for every shard remain** where a wide group is booked, though two can pass before its release. Agreeing on the order as in Skeen's multicast would leave two: each offer proposes a rank, the word to go names the highest, and a shard runs groups by their final ranks. It needs no booking or grant, and cannot clash. It was not built, since it promises no time, and a new leader forgets its proposals.
- **Most failures under heavy stalls are not the groups' own.** In the traces a member's shard had no leader for 150 to 300 ms, mostly where two of its three hosts were bad.
- **A narrow group with a release** takes 9 message delays and two syncs, and the least is 5 and one. It now skips its booking beside a wide group too. The processor time that this saves was not measured.
- **A narrow group with a budget over 0.8 ms or a state over 16 KiB** still takes turns with wide groups, and a flood of bulk groups can still get a long control group refused ([strain-11](bugs/0.6.0/strain-11.md)).
- **Replicas look through a shard's provisional turns** each time that one is run again, to find the narrow turn before it. With thousands of members in one shard that is slow. The leader could nest the two itself.

The design that lost, by tuning alone, is [groups-tuning.patch](groups-tuning.patch). It applies to 37a9d457.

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

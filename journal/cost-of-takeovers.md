# What changes of leader cost, and what is left of the brake's tail

## The problem

[On 200 machines](where-the-time-goes.md) eight faults came with 3,276 takeovers and 2,026 hand-overs. Gateways sent 11,018 default stops, and 12.0% of stops did not brake in time, against a bare probe's 11.3%. We took the changes of leader for a main cause.

## What the 200 hosts' records say

Each host's result has every signal that its gateways were handed, every safety turn, and its stalls. A host counts as stalled for a stop if it noted a loss of over 8 ms around that time. By that test any one host is stalled for 8.5% of stops.

| The 3,748 stops that did not brake | |
|---|---|
| The late gateway's own host was stalled | 3,404 |
| The sender was: nothing happened anywhere for 12 ms | 153 |
| No host noted a stall, and the turn was early. Often a neighbour in the same process had braked long before | 130 |
| Some replica was stalled, or the turn was late | 61 |

In 3,226 of them the gateways of just one host were late. **So no protocol can reach 0.7 times the probe on such hosts.** A perfect one would save 61 stops, or 0.2 of the 12.0 points. More copies, sooner repeats and other relays all end at the same stalled host, and its gateways' threads already run at real-time priority. None was built. (That was wrong in part: [a third of them waited for one core](stops-on-noisy-hosts.md), and not for the host.) If each host had one gateway, in place of six or seven that share its two cores, the figure would be 7.2% to 9.0%: those are the shares of stops in which some host's first, or middle, gateway was late. The probe would gain too.

| Stops that never ran on some machine | stops | machines |
|---|---|---|
| The sender was stalled for over 12 ms; for 6 to 12 ms | 133; 43 | 6,685; 609 |
| Two replicas of the shard were stalled | 174 | 1,831 |
| At most one was, so a takeover should have saved it | 190 | 1,506 |

Each such machine had braked by its trip, and its gateway then asked for the default stop. So 86% of the default stops were what they are for, and 14% were ours to avoid.

## Changes of leader are nearly free

Simulated: six nodes with [stolen time](stolen-time.md) (`mean = 0.12`, `freeze = "5ms"`), 1,400 messages, 15 stops and 13 groups a second, 60 s, four seeds. That has about three times the real hosts' takeovers for each node.

| | takeovers; hand-overs | failed: stops; 100 ms control; 50 ms control; lifts; small groups | accepted and missed |
|---|---|---|---|
| before | 216; 62 | 150; 69; 599; 31; 6 | 13 |
| shards never go home | 223; 0 | 145; 100; 576; 26; 6 | 9 |
| no patience for a stop beyond `takeover_delay` | 314; 61 | 127; 96; 591; 28; 7 | 7 |
| no patience for silence beyond the heartbeat | 512; 84 | 152; 9; 489; 15; 5 | 6 |

**The guess was wrong: it is waiting that costs.** With over twice the takeovers, less fails. With no hand-overs at all, nothing is gained, and a node may lead three times its share. So hand-overs stay as they are. In a trace of 205 takeovers, 11 followed another of the same shard within 100 ms, and 41 deposed a leader that had been running again for over 2 ms.

## What was changed

Stops alone, with time stolen only from the nodes: 24 seeds of 120 s, and 42,958 stops.

| | takeovers | stops that failed |
|---|---|---|
| before | 2,756 | 765 |
| **Followers' order goes round** | 2,747 | 451 |
| and the three changes below | 2,724 | 469 |

- **The order goes round.** The first in line was the lowest seat but the leader's. After any takeover that is the home, which has just stalled or died, and stands back. So the sound follower waited its turn behind nobody. The same seat sent the first trip, so for a second after a death every brake of that shard came by its second chance.
- **A bid is answered after all that has arrived is read.** A follower that woke voted on an old bid, with its leader's entry next in the socket. Where followers bid more eagerly, this saves 6% to 7% of takeovers (3,165 for 3,377).
- **A leader's own bid is granted at once.** It steps down after 50 ms without followers. When they woke, they read its old heartbeats and refused it.
- **Patience with silence ends at three ticks,** unless the follower is short of processor time. It was up to 224 ms. In the mixed load that costs 15% more takeovers (245 for 213), and halves the failures of 100 ms control (35 for 76). Two ticks cost 39% more, and gained no more.

The last two are [calm-1](bugs/calm-1.md). With two of three hosts paused for 3 to 100 ms at a time, the longest wait for a commit while two ran fell from 189 ms to 61, and waits of over 70 ms from 61 to none, in 40 s. With all three, the longest fell from 112 ms to 81.

`noisy-hosts` on seeds 90301 to 90305 then had 5, 9, 11, 11 and 6 changes of leader. All 989 stops braked, and 987 were confirmed in time.

## What lost

On top of those changes. About 340 of the failures remain under every setting, presumably where two replicas stalled at once.

| | takeovers | stops that failed |
|---|---|---|
| as built | 2,724 | 469 |
| Bid three round trips before the deadline at the latest ([patch](last-call-for-a-bid.patch)) | 3,165 | 471 |
| four; five | 3,415; 4,082 | 368; 346 |
| The second in line waits a third as long; not at all | 2,822; 2,898 | 426; 400 |
| Patience for a stop ends at 7 ms, not 9 | 3,059 | 399 |

The first was meant for stops that arrive old. With the sender's time stolen too it failed 2,135 against 2,106. The others each buy under 0.3 points of stops with more takeovers, or let a node that should not lead win more often.

[queues-1](bugs/queues-1.md) was thought through again and left: from a follower, a queue on the leader's own link looks just like one that has ended with the leader's death.

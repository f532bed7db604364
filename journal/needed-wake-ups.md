# Which wake-ups a node needs, and what each costs

## The problem

Leaving traffic out of the peak had charged 14% of its time to idle nodes, 15% to gateways, 12% to groups, 5% to lifts and 4% to stops. So 2% of the messages cost a third, and the guess was that a step which looks at dozens of empty things made each of their wake-ups dear.

## Method

One zone of `peak-equipment` on real processes: ten nodes, 63 gateways, 20,000 messages a second, data on tmpfs, four cores of a busy virtual machine. A temporary hook wrote a line for each wake-up of a node's I/O thread, with its processor time, its steps, the frames that it read and the timer that was due. `perf` ran on a build with frame pointers, since unwinding by tables failed on nearly every sample. Each column is one run. Counts repeat to about 5%, and times only to about 15%.

## Where the wake-ups went

| one node woke for | a second, before | µs each | after | µs each | with the patch below |
|---|--:|--:|--:|--:|--:|
| a tick | 103 | 847 | 102 | 851 | 102 |
| only a packet that the drill had delayed | 77 | 70 | 79 | 62 | 64 |
| a gateway's round | 15 | 102 | 14 | 76 | 14 |
| a client's empty envelope | 15 | 77 | 18 | 58 | 16 |
| an entry alone | 15 | 129 | 15 | 117 | 12 |
| an acknowledgement alone | 17 | 85 | 17 | 80 | 13 |
| all | 354 | | 356 | | 315 |

**The guess was wrong in its size.** Ticks are 70% of the I/O thread, and an idle one costs 230 of their 850 µs. Of a small wake-up, about 50 µs pass before any of the protocol runs: `ppoll` alone was 10% of all samples, two thirds of it in the kernel's switch. All the looks at empty things, in `Node`, `Shard` and `Router` together, were about 4% of the samples. No redesign of the step can give more than that.

## What each thing needs

| | needs | took | takes |
|---|---|---|---|
| a stop, at a gateway | 2 wake-ups: the trip, and the command | 3, with a timer that had been called off | 2 |
| a stop, at a follower | the stop, its entry, the answers, the commit | those, and a timer 100 ms later for each shard | the four |
| a round, at a gateway | 2 sends and 3 answers | those, and 2 early ends of its sleeps | the five |
| a round, at each replica | 2 packets, and no raising | those, 2 wake-ups of the watcher, and 2 threads raised and lowered | the two |
| a lift | 3 prompt commits: the confirmation, the lift, its command | about 2.5, at five wake-ups each | the same |
| a tick | one wake-up, one sync, one packet for each peer | that, in three steps | the same |

Gateways' counts are from `strace`, and leave out the drill's delays.

## What changed

| change | gain by itself |
|---|---|
| [Idle nodes rest](resting.md). | Nothing at the peak. |
| Rounds are marked, and the kernel steers them to a second socket on the safety port, which the watcher does not watch. | The watcher fell from 1.54% of the samples to 1.15%. On a crowded host a round also held back the node's jobs for 3 ms. There an earlier tree carried 196, 205 and 250 thousand a second with marks, for 146, 170 and 202. That tree decoded each envelope again to mark it; a bit in the header now says it. |
| A client drops a timer that its task has called off, and a gateway sleeps through to its round. | Clients' threads fell from 11.3% of the samples to 9.8%. |
| A follower applies its entries at the tick before its courier's timer, which then has nothing to wait for. | It had woken a node 9 times a second under stops alone. Not counted again. |
| Between ticks, a step [leaves out](../crates/proto/src/node/shards.rs) the replicas with nothing to do, and only the others are brought into the cache. A socket call clears no 4 KB of stack. | Together, the first four rows' µs above: 10% to 25% of a small wake-up, and about 2% of a node. |
| The token's thread sleeps while nothing is written, and the heap's watch reads one file. | 0.046% and 0.028% of a core became 0.020% and 0.017%. |
| The files that tell a crowded node of idle cores stay open. | Finding and reading them was 1.2% of the samples on a crowded host. Not measured again. |

## The check that nothing is left out

A predicate for "has work" would only repeat the marks. So `SIM_AUDITS_STEPS` runs the replicas that a step left out, and panics if one sends anything urgent. It found three things:

1. Slow timers that name no wake-up fire in whichever step comes. That failed every seed, and is no fault, so the audit first lets those run before the inputs.
2. An envelope for one shard changes the round trips on which another's near timer rests. So a replica with a timer within a tick takes part.
3. A follower's watch of a stop depends on the node's permits, and a leader can queue a word behind an entry that counts already. Both now stay in every step.

After that, 48 seeds of the swarm passed it.

## Measured and not in: hurried receipts

Counting prompt commits by the line that asked for them found one that nothing needs. A stream's receipts are hurried each time that half a window of bytes has passed, however long that took. So slow bulk streams caused 40 commits a second in a zone, as many as all lifts.

The patch lets that count leak away as fast as lazy receipts open the window. It is the last column above: 11% fewer wake-ups, about 3% of a node. With it, seed 100 of `tuning::a_stop_passes_large_payloads_on_any_seed` has one late stop, which was not traced. On a narrow link receipts can take longer than the 500 ms that the leak assumes. Next: no leak while the link is short, or for payloads that are fetched, and then the whole suite. [It has since gone in](cold-ticks.md#what-changed).

## Not built

| option | why not |
|---|---|
| Rounds that wake no node, timed by the kernel's stamps | About 3%. But a clock sample would then rest on the wall clock, and a step of that could make a late command look early. |
| Opening the prompt lane together with the round | About 1%. That packet is also the sample between two rounds, so a command's age would have 1 ms more doubt. |
| Waking only one follower for a prompt entry | About 3%. A strained node does so already. A calm one would wait two ticks whenever that follower's host froze. |
| Marks inside a leader, and one structure for its timers | Under 2%, by the profile. An acknowledgement, which runs a whole leader, costs 20 µs more than an empty envelope. |
| `epoll` | Up to 1.5%. Its call with a fine timeout needs Linux 5.11. |

## What stands in the way

With every wake-up between ticks gone, a node would still take 0.7 of its time. The rest is 20 messages a tick through cold code, and 13 packets each way at about 10 µs for both ends.

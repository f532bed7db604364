# What an answer proves, between a shard and a gateway

## The problem, and how we knew

Outside tests of 0.6.0 on real processes (models) showed fifteen bugs between a stop and its brake. Most had one shape: a word was taken for more than it said.

| The word | Was taken for | Now it names |
|---|---|---|
| Any word from any node | "Stops can reach me" | Its question, and whether its replica is in a quorum. It takes the safety lane. |
| A receipt's number | "I have this command" | The command's number and the end of its turn |
| A count of answers | "All gateways have braked" | The endpoint |
| A stop's command | "I was handed the trip" | Whether the trip was handed over, or is only spent |
| A leave with a guessed epoch | "Nothing is owed", or "something is" | The attempts that have ended, the last welcome, and the gate's own state |

Our own tests missed them because they gave each gateway one attachment, one endpoint and a link on which all lanes fail together.

## The swarm

`gateway_swarm` in `crates/sim/tests/contract` has slow programs, retries and crashes of gateways in outages, restores, lost lanes, one-way cuts, islands with one node, and packets that come 2 s late. It holds what the cluster said against what each machine was handed.

| Broken on 0.6.0's protocol, seeds 0 to 299 | Seeds |
|---|---|
| A machine moved after 12 s out of touch | 58 |
| A stop was called braked with no trip | 49 |
| An older move followed a stop | 4 |

A seed ends at its first failure. None of those 300 was a forgotten trip or a swallowed stop, which need more aim and have scripted tests. With the fixes, seeds 1,000 to 3,999 all pass.

## When a gateway is in touch

| Option | Verdict |
|---|---|
| The leader answers each round after a commit | Exact, but 1,260 more commits a second for the terminal, all the time. |
| A replica answers if it has just heard a peer | One that wakes from a pause finds old heartbeats in its socket, and would give its island ten more seconds. |
| A replica answers after a steady second in a quorum | Free, since replicas already know that. But after an outage machines would wait a second longer. |
| **That, and the commit once 3 s have had no such answer** | Chosen. |

Only the last was built.

## Stops on a second lane

Sending every copy on two lanes would double a stop's datagrams. A frame that is merely queued for the prompt lane rides along in the next safety envelope, so it would share that lane's fate. So every fourth copy goes again in an envelope of its own. With the safety lane lost, the simulated stops still brake within 20 ms. The gateway goes safe after 10 s all the same: nothing shows that the other lane would be quick under load.

## Naming commands

| Option | Verdict |
|---|---|
| Detach all gateways at a restore | Their programs end, and a restore that nobody noticed is not covered. |
| Count the shard's restores, and put that in each word | The same gap. |
| Chain a hash through each line | Exact, but a new stored field. |
| **The end of the command's turn, as logged** | Chosen. It is stored already, and is only tested for equality, so no clock is trusted. |

## What it costs

`bench/cost.py` counts 205,092 instructions and 6.99 datagrams for one machine's stop. The manual had 202,400 and 7.1. Other fixes of this release are in that difference too.

The gate remembers more, so its model check has more states: 264,627, 677,914 and 55,972, where it had 91,460, 105,486 and 29,403. The first long story had not ended after ten minutes. So the two long ones take states as equal that differ only in what can add a "go safe". They then have 5.3 and 4.8 million, and took 225 s side by side. The short ones stay exact.

## Wrong guesses

- Moving the round's answer to the safety lane seemed free. But that answer had kept the prompt lane's hole in a firewall open, and its loss had made the gateway tell its new address there. So a gateway now also sends an empty envelope on that lane.
- We first sent that envelope with each round. A client with several endpoints then made bursts of eight datagrams, which the send window probes. In `a_stop_that_a_rule_raises_does_not_wait_for_a_better_clock_sample` the link gets 40 ms slower, and the window then held the client's messages for 147 ms. The envelope now leaves between two rounds, once for each node.
- A late command at first superseded all that was ahead of it. See [gateways-5](bugs/0.6.0/gateways-5.md).

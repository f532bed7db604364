# Late reports under packet loss

## The problem

Random scenarios in the simulator broke `late_report`, always at 3% loss. Of 1,200 scenarios, about a quarter have that
loss. 20 of those failed at 0.2.0 and 14 at e14f61f, with reports up to 2.2 s after the deadline. The swarm had not shown it.

We suspected the give-up time, and reports that wait behind groups or hand-overs. A trace of each leader's commit index
showed one pattern in all 14: a commit stood still for 88 to 1,889 ms with 100 to 270 KB behind it. In 13 the entry that it
waited for had 21 to 60 KB. In the other it was small, and a resend takes up to 48 KB of its successors along.

An envelope is lost with any of its datagrams. At 3%, one of 49 KB arrives one time in three, and each resend starts from
nothing. Meanwhile a turn that is logged in pieces holds its actor, and a shard with 256 KiB uncommitted runs no turn at
all, not even a report's.

Two of 0.2.0's failures also showed `silent_loss`, of 20 and 60 messages. With 30 s more for the run to drain, all were
reported. Nothing had been lost: the run had ended before the reports came.

## Options

| option | verdict |
|---|---|
| Let report turns ignore the log's limit | Not built. The turn could not count before the entries ahead of it, so this only hides the delay from the checker. |
| Smaller entries on a lossy link | Not built. An entry that is in the log already cannot shrink, and one turn may fill 40 KiB. |
| Ask again for single datagrams | Not built. It sends the fewest bytes, but needs timers and kept copies, and a round trip for each loss. |
| Slices with parity | Chosen. It needs no round trip, and covers pieces, votes and snapshots on that link alike. |

Parity is XOR over the rows and columns of a grid (`net/slices.rs`). That is a page of code with no tables to set up on the
node's thread. It is in the protocol, not the link layer, so that the simulator runs it.

## When to slice

This was the hard part. The simulator charges nothing for a packet, so it passed the first rule, which real processes did not.

| rule | 3% loss, simulated | `heavy-payloads` as processes (0.01% loss), of 422 stops |
|---|---|---|
| never | 14 scenarios fail | none failed; p99.9 10 to 13 ms |
| for 5 s, once a follower is stuck for a tick | none fails | 36 and 27 failed, 2 late reports, 10.4 cores against 7.3 |
| for 512 KiB, once a resend is lost too | none fails, but both contract tests do | none failed |
| that, and 4 bytes more for each that parity saves | a first turn of 500 KB is late in 13 of 100 seeds | none failed |
| that, but suspect after a round trip, not a tick | late in 0 of 100 | none failed; p99.9 16 and 18 ms |
| that, with 2 s between trials that save nothing (chosen) | late in 0 of 100 | none failed; p99.9 13 and 16 ms |

The second row is the commit "Send large envelopes with parity to a follower that keeps losing them". A follower whose resends
are rationed, or whose socket is full, looks stuck. Slices then made it slower still, probably since each is sent and read
as an envelope of its own.

With the chosen rule none of the 14 fails, nor any of 1,200 fresh scenarios. One of the 14, run as processes, had 218 late
reports before and none with the fourth rule.

## What is left

A turn's sends do not exist until it counts, and a turn of megabytes takes many round trips to log. This is the slowest of ten
reports on a send with a 20 ms deadline, in ms from its turn, on an equipment and a planning shard. The bound is 70.

| each way, loss | 1 MB | 2 MB | 4 MB |
|---|---|---|---|
| 250 µs, none | 30, 20 | 40, 30 | 60, 40 |
| 1 ms, none | 49, 39 | 60, 50 | 70, 60 |
| 250 µs, 3% | 60, 60 | 60, 60 | 66, 98 |
| 1 ms, 3% | 60, 66 | 78, 98 | 118, 146 |

A wider window would shorten that, but a stop commits only after what is ahead of it.

## A strained node must slice too

At first a strained node never sliced. A drill on real processes, with 10% loss, three nodes on one core and actors sending
5,000 messages of 1 KB a second, then ended in `silent_loss` in five of six runs, of 83 to 1,920 messages.

Nothing was lost. In the records of four such runs, 11,223 messages had no outcome at their sender's last roll call, and a
report's turn ran for every one of them afterwards. But they had waited for many seconds.

We guessed that reports queued behind large turns. In fact the shard could not commit. A carrier that is behind sends 256 KB in a
turn, and a whole piece of 24 KB arrives about one time in six. After 250 ms without a commit a follower took over, ran the same
turn again, and fared no better. One carrier ran 117 sending turns, of which two had counted by its roll call. The simulator had not
shown it, since its nodes are not strained unless a test makes them wake late.

Now a strained node slices while `net/halts.rs` remembers a halt: both followers had a gap, and a repeat was lost too. One slow
follower, which is what made slicing harmful above, is no halt. The trial and its allowance still apply. Slicing whatever the strain
was not tried.

| one core of a busy host | runs | on time | takeovers | `silent_loss` | late reports to stalled senders |
|---|---|---|---|---|---|
| before | 6 | 0 to 34% | 7 to 29 | in 5 | 2,239 to 12,617 |
| after | 4 | 81 to 97% | none | none | 0 to 45 |
| before, beside two busy loops | 1 | 0% | 13 | none | 4,458 |
| after, beside two busy loops | 3 | 14 to 54% | 1 or 2 | none | 1,130 to 7,915 |

The host's load varied. The one pair that ran side by side had 34% and 97%. In `heavy-payloads` no stop of 422 failed in two runs
with the change. Two runs without it lost 4 and 17, and each had one `broken_admission`; we take that difference for noise.

So heavy loss together with a lack of processor time can still make reports late.

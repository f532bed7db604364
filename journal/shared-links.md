# Shared links, jitter and the cliff

Most of this is in 0.7.0. [What was left out](link-fixes.md) is listed with the figures of that code.

This follows [link-queues](link-queues.md), and replaces the probes of [send-window](send-window.md). Figures are simulated unless they say otherwise. Most are one or two seeds of 4 s near a tipping point, and of the form of that moment, so small differences are chance.

## The problem

At fe1b7cda:

| case | braked | control, % | promises |
|---|---|---|---|
| `whole-load` at 1,500 packets a second, three quarters of its calm need | 24 of 32 | 15 | broken |
| `shared-link` at 8,000 | 14 of 32 | 77 | broken |
| its stops alone at 5,000 | 0 of 32 | | broken |
| no limit, jitter of 5, 10 and 20 ms | 23, 22 and 0 of 23 | 60, 2 and 4 | broken |
| `shared-hosts`: 200 nodes, 13 on each link of 13,000 | 0 of 198 | 67 | broken |
| the same at 9,000 | never became ready | | |

## One kind of sample

There were two measures: probes for the link's rate, and a word in each header for its queue. On a shared link probes to neighbours showed 100,000 packets a second, and no word could say which envelope had waited.

| option | |
|---|---|
| shed by the standing queue, with no pacing | This was the old form. Bulk lingers for 400 ms after it is accepted, so refusing it acts far too late. |
| share the window through memory on each host | Not built: containers and racks share links too. |
| number every envelope, and have each header name the last one and its wait | Chosen. It costs up to four bytes, and the probe and echo frames are gone. |

The sender knows how long each envelope should have waited behind its own. The rest is the *surprise*. The rate falls while that is positive and rises while it is negative. On a link of its own that finds the link's rate, and on a shared one a share. A peer that sees no wait while others do is beside the link, and passes the window.

## Jitter

A queue cannot let a later envelope overtake an earlier one, and its waits on one path change slowly. Jitter is six times the least of three means: rises, drops and overtaking. Each is a sixth of an even jitter's range. Overtaking alone would take each receiving host's own queue for jitter, and changes alone a wrong rate.

With 10 ms of jitter, control is 99.8% with this and 2.3% without.

## What the traces showed

- **Small frames starved the log.** Entries ranked below all frames, so a full window stopped every commit. That was the cliff.
- **Use is no measure for control.** Merging keeps a full link at 97% whatever is refused, and a quarter of control was refused for it. It now gives way by its wait for the window.
- **Timers were set before the queue that the stop itself makes.** One stop on an idle shared link drew 709 repeats. Repeats to gateways now add the queue when they fall due.
- **A wire passed for a radio** after one congested second, so all three replicas sent trips.
- **Gateways made their rounds together**, since they attach together: 168 calls in 80 ms.
- **Handshakes and attaches never backed off.** At 9,000, the answers to 102 gateways' attaches kept one link full for good, and each attach then arrived too old to count.
- **The first load opened 150 links from each node.** That took 19,800 packets a second from each host, where the calm need is 12,500. Nodes now call each other while all is calm.
- **Default stops kept the queue that caused them.** With their repeats and answers they were about half of all packets two seconds later.

## Each change by itself

One was switched off at a time, in an early form: two seeds, 75 stops. Each cell is stops braked, default stops, and control and normal in percent.

| off | `whole-load` at 1,500 | `shared-link` at 7,000 | |
|---|---|---|---|
| nothing | 72, 58, 96.9, 40 | 64, 136, 99.4, 95 | |
| a standing queue cuts the rate | | 52, 649, 95.5, 86 | kept |
| peers beside the link | | 62, 152, 98.3, 94 | kept |
| the rest of a stop waits for the window | 70, 250, 95.6, 33 | 60, 149, 99.2, 92 | kept |
| entries take turns with frames | 73, 0, 96.9, 12 | 62, 135, 99.5, 95 | kept, but only while frames wait |
| a surprise corrects the forecast | 71, 172, 96.4, 36 | 64, 130, 99.4, 96 | kept |
| the shedder relents | 70, 124, 96.9, 28 | 61, 122, 99.1, 92 | kept |
| budgets of bytes for the log | 71, 95, 96.8, 38 | 60, 141, 99.2, 99 | kept, though without them bulk doubles on the shared link |
| few entries pass for a stop | 69, 41, 96.5, 46 | 64, 115, 99.3, 95 | kept: 12 and 39 confirmed without, for 19 and 42 |
| the worst hop in every wait (`Delay`) | 72, 65, 97.0, 38 | 63, 140, 99.3, 95 | kept: four times the repeats on the shared link |
| the standing queue presses on the shedder | 69, 34, 96.9, 42 | 62, 119, 99.3, 95 | kept for links too fast to pace; no gain shown |
| a gateway goes by its last envelope | 72, 58, 96.8, 40 | 65, 151, 99.4, 95 | kept for `shared-hosts`, where it was not measured alone |
| repeats to gateways allow for past queues | 72, 58, 96.9, 40 | 62, 137, 99.3, 96 | likewise |
| queues that recur are remembered | 74, 1, 97.1, 40 | 62, 121, 99.3, 95 | **deleted** |
| followers pass on no stop that the log has | 72, 70, 96.9, 32 | 64, 129, 99.3, 95 | **deleted** |

Beside a flood, control is 1.2% without the limit after halts at 25% loss, for 96.6%, and 66% without slices with parity at 15%, for 99.2%. Both stay.

These gained nothing, and were never committed: batching everything while links queue, holding other traffic for twice a stop's own time, and booking groups by the queue of the last seconds.

## Followers

Whole real runs of `two-zones-equipment` had left 5 and 15 stops unconfirmed, and the suspect was the patience for stalls. Two pairs ran side by side, on a busy host:

| | confirmed, of 6,084 | braked | takeovers |
|---|---|---|---|
| an early form | 6,084 | 6,084 | 38 |
| the same with no patience for stalls | 6,083 | 6,084 | 65 |
| the early form | 6,084 | 6,084 | 35 |
| fe1b7cda | 6,080 | 6,080 | 39 |

So that patience stays. A trace shows that it is nearly always the full 9 ms on real processes, and that a takeover then fits. The four stops of fe1b7cda were not traced.

## Wrong guesses

- Doubling the whole rate after small packets met no queue made a link of 30 Mbit/s seem one of 140.
- Cutting the rate to a multiple of what was *sent* ratchets down, since the cut reduces that. It now goes by what got through.
- A peer that has only had queued envelopes reports no wait, and seemed to overtake the rest by 40 ms.
- Changes alone, for a client that has few pairs to compare, took a full queue for jitter, and its rate ran away.
- A rate that was left over from a spell of delay paced the next stop, and lost it.

## Results

These are of a late form, before the small changes under [the last mends](#the-last-mends). Whole runs on three fresh seeds each broke no promise:

| | braked | confirmed | control, % | normal, % | bulk, % |
|---|---|---|---|---|---|
| `stops-alone` | 178 of 178 | 178 | | | |
| `whole-load` | 177 of 178 | 174 | 99.9 | 99.0 | 11 |
| `many-stops` | 603 of 603 | 603 | 100.0 | 99.9 | 99 |
| `shared-link` | 177 of 178 | 177 | 100.0 | 100 | 100 |

`whole-load` on one fresh seed, with 39 stops at each limit. Its calm need is about 2,000.

| packets a second | braked | the same stops alone | control, % | normal, % | bulk, % | promises |
|---|---|---|---|---|---|---|
| 1,000 | 29 | 37 | 74 | 0 | 0 | broken |
| 1,500 | 39 | 39 | 98.2 | 21 | 0 | kept |
| 2,000 | 38 | | 99.6 | 97 | 3 | kept |
| 3,000 | 39 | | 100.0 | 99.5 | 42 | kept |
| 4,000 | 39 | | 100.0 | 99.9 | 92 | kept |
| 8,000 | 39 | | 100.0 | 100 | 100 | kept |

- `shared-hosts`, for 2 s after 2 s, braked 201 of 220 stops, with 94% of control. It broke promises 358 times.
- With jitter of 5, 10 and 20 ms, control is 100.0%, 99.7% and 53%.
- At 20% loss with a node dead, the slowest brake of three seeds took 9.9 ms, for 13.5 at fe1b7cda. A gateway that misses a replica now asks for both followers' trips.
- A stop adds 363 and 365 datagrams to `whole-load` with no limit, in two seeds at 20 stops a second. Nothing here aimed at that.

What is left is in [queues-2](bugs/queues-2.md).

## The last mends

Each followed a failing test: a spell's rate is forgotten once its queue has gone, a steady wait is a longer way sooner, followers allow for the part of a stop that waits for the window, reports start earlier where losses halt commits, and the slices ahead of a stop's entry go first. The last took late confirmations beside bulk on narrow links from 2 of 4,748 to none. The checker now takes a disk that is under 100 µs slower for harmless: it [charged one](blaming-faults.md) in 2 of 40 runs.

## Two tests fail with this change

Both are accepted misses behind groups, on links with no limit. The change moves each test's one seed onto a failure that was there before. Neither has been traced.

| test | seeds of its scenario that fail, of 24, before and after |
|---|---|
| `workloads::nothing_that_is_accepted_misses`, in `backlog-beside-holds` | 7, 6 |
| `excuses::on_two_cores_accepted_groups_miss_only_for_the_time_that_was_lost` | 3, 2 |

Booking each hop with twice the mean wait for a core did not cure the second.

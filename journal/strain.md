# 200 nodes on one machine

## The problem

`peak.toml` as 200 processes on 32 virtual cores first gave 0% of stops on time, a million late reports, and 177
nodes without a leader 50 s after the load had stopped.

## What a node costs

The same code carries a message for about 5 µs on a busy node and for 60 to 90 µs at the peak's 2,000 a second. The
profile is flat: no function has 2%, and trivial ones (a binary search of 500 entries, 1.7 µs) show up. A random
memory access on these virtual machines measured 380 ns, and a node that slept for 5 ms finds everything cold.

At a *twentieth* of the load 200 nodes still took 18 cores, in 60,000 cycles a second. So the cost is mostly per
wake-up, not per message. A probe that only sends the packets and syncs, with no logic, took 22 cores and landed
95% of its stops on the same machine in the same minute; it had taken 12 and landed all when the machine was quiet.

## Tried

| change | result |
|---|---|
| followers apply entries in batches; chores every 30 ms; timers on a common grid | a quarter fewer jobs; no gain in cores that stood out from the noise |
| huge pages | 3% to 6% less CPU, but 133 to 144 MB a node instead of 56. Dropped. |
| no purging in the allocator | no difference |
| MTU of 9,000 | 0.61 datagrams a message instead of 0.96; the same cores |
| replicas on a ring instead of in triples | 1.05 datagrams a message instead of 0.96; cores within the noise. Triples stay. |
| a tick of 8 ms | worse, 3.9 cores for 2.6: messages with 50 ms no longer counted as lazy, and woke their receivers |
| no address randomisation, so that processes share branch history | 17.7 cores for 18.9, one run. Dropped. |
| pinning each node to one core, or three | 54% and 76% of stops instead of 95%. Dropped. |
| an allowance for retries | 112,000 retries instead of 3 million in the collapse |
| leaving out two ticks in three | no better than one in two |

## What the first release kept

A node counts how *often* it wakes more than 0.5 ms late, which one long stall hardly moves. As that rises it leaves out
every second tick and waits longer before retries and takeovers, then refuses its actors' bulk sends, then their
normal ones. And while safety traffic passes, a watcher raises the I/O thread's priority for 8 ms. At a third of the
peak's rate, alternating, that took stops from 52% and 62% to 92% and 83%.

Wrong guess: that refusing half of all messages at their senders would free about a third of the machine. It freed
almost nothing (29 to 30 cores), because a refusal is itself a logged turn that gives the message back, and because
the cost is in the wake-ups. So far more gets through than before, but the full peak does not fit this
machine.

## The other way to run out: a full thread

`peak-dense` puts the whole peak on 12 nodes. Their I/O threads fill a core each without ever waking late, so none of
the above noticed, and the cluster fell to 28,000 messages a second. Runs of 8 s on a shared machine, whose load
fell from about 50 to 18 over this series, so the last row flatters its change:

| change | stops on time | on time a second | sent |
|---|---|---|---|
| before | 0% | 28,000 | 10.0 GB |
| a thread that sleeps under a tenth of the time refuses bulk, then normal traffic | 65%, 70% | 166,000, 195,000 | 4.4, 3.7 GB |
| the stops of an overdue batch run side by side (under a profiler) | 1% | 22,000 | 8.5 GB |
| what a follower is sent again is limited to 4 MB a second | 100% | 366,000 | 3.1 GB |

The bytes gave it away. A follower that is merely slow to read its lazy socket sees a later, more urgent entry first,
reports a gap, and was sent everything in flight again, which made it slower still.

That also helped the 200 processes: 92% of stops, with 686 and 980 late reports in two runs. Those that we looked at came in the
first second of load. A node reviewed its overdue sends only *after* a tick's turns, so on a starved node the report
was a whole slow cycle behind. Reviewing first, and rising faster on very late wake-ups, gave 98.9% of stops, 99.1% of
lifts and 64 late reports in one run, with most bulk and normal traffic refused. The report bound was still broken there.

## Why it collapsed, once it nearly fitted

With cheaper ticks (tick.md) the peak took about 26 cores, and failed in episodes of half a second. Failing cost more than
succeeding, so each episode fed itself. Runs of 5 to 8 s, one each:

| cause | how we knew | change | after it |
|---|---|---|---|
| takeovers on silence, and their hand-backs | 1,085 in 5 s | a node that has woken late waits eight times as long again, and forgets that slowly | 68 |
| the standby took over from threads that were merely preempted | 93% of the profile was in a second I/O thread | it waits 12 ms unless a stop is at the socket | 2,195 to 19 |
| nice -15 still queues | stops failed in every episode | real-time priority for a few milliseconds | 85% to 97% of stops |
| a retry went to three replicas, which forwarded and answered it: eight wake-ups | 63,000 retries in one episode | under strain it goes to the leader, and the allowance is a quarter | 100% of stops, 14,600 retries |
| groups of 300 | without them 99.87% of the 50 ms messages and all lifts were on time; with them 96% and 99% | below | |

A group of 300 spans about 165 shards. On a calm machine it holds a quarter of all carriers for 25 to 45 ms. On a busy
one, two of them overlap, give way to each other and run again. Chasing the verdict less often did not help (93.7%).
So 0.2.0 made groups of 64 or more below control priority the first thing refused, as soon as nodes queue for cores. That
was a real loss, which groups.md has since made good: none of the peak's five such groups a second was delivered. The refusal had to be
sticky. A nearly full machine looks calm between bursts, and the groups that got through then (1% to 22% were
delivered) cost 1% of lifts in each of four runs. With 10 s of memory, three runs had 99.91% to 99.98% of lifts.

**When to shed bulk.** One wake-up in seven later than the threshold:

| threshold | bulk on time | 50 ms messages | stops |
|---|---|---|---|
| 0.5 ms | 72% | 99.65% | 614 of 614 |
| 1.2 ms | 98.4% | 97.8% | 614 |
| 2 ms | 100% | 97.7% | 613 |

We took 0.9 ms, since control traffic must not pay for bulk.

**Starved on purpose**, with the peak confined to 22 cores, 72% of stops were on time and 175 reports were late. A thread
that never sleeps has no late wake-ups to count, so shedding took two seconds to begin; it now follows late ticks too.
Once all else is refused, so are control messages that would only miss. Reports of failure no longer queue behind overdue
timers. That gave 99% of stops.

**The last late reports** came from nodes that the kernel had kept off the processor. The checker excused those for a time,
which was [wrong](checker.md#late-reports).

Six mechanisms slow things down under load, and they now divide like this. *Lag* (an average) stretches every timeout;
*unease* (a peak) stretches only those of ordinary traffic; *crowding* makes traffic wait for ticks;
the *level* and *saturation* shed by priority; and the allowances bound retries and resent bytes.

## A busy host is not a full machine

Three of six long runs of the peak refused a third or more of the bulk with 8 to 10 cores idle, and their control traffic
was no better for it. A scheduler trace of a good run showed why the signal is so touchy: one wake-up in a hundred is
already 1 ms late at 75% load.

So a node now uses the 0.9 ms threshold only while it is *wary*, and 2.5 ms otherwise. It is wary for 20 s after it has
refused control messages as too late in several ticks a second, and for the first second of a new load. And the level falls
faster the longer the calm has lasted, which is what swarm seeds 3953 and 7910 lacked. We first counted that calm in timed
wake-ups, and steepened the fall twice to no avail: a simulated node has none, and a busy real one few. It is counted in ticks.
The runs below were made before that.

- The first form (12251fb) forgot the harm after a second. But shedding ends the harm, so it swung: with half the peak on
  11 cores it lost 33 lifts and 38,000 of the 50 ms messages, beside 1 and 2,300 for the old rule.
- With the long memory, seven pairs side by side on 11 and 13 cores were no better than the old rule, and mostly a little worse
  for control traffic. We took it out (5352c5a).
- Those runs starve the nodes, which is not the case that it was for. On a machine whose host withheld processor time, the
  whole peak for 20 s, alternating, brought it back:

| pair | bulk on time, %: with it | without | lifts, %: with it | without | late reports: with it | without |
|---|---|---|---|---|---|---|
| 1 | 100 | 100 | 100 | 99.98 | 0 | 0 |
| 2 | 100 | 86.7 | 100 | 99.96 | 0 | 0 |
| 3 | 100 | 79.1 | 99.98 | 98.2 | 0 | 5 |
| 4 | 98.3 | 62.5 | 98.2 | 97.6 | 0 | 20 |

That host grew worse from run to run, and the runs without it came second in each pair, which flatters the change.

**Moving the ticks apart did not help** (fc7325d; a later commit reverts it). A commit takes two ticks when a leader's
phase is near both followers', which 8% to 15% of ticks saw. Each node moved away from its mates, and slid later whenever
it had queued for a core. With cores to spare that halved the two-tick commits and changed no outcome. On 11 cores it lost
12,000 to 18,000 of the 50 ms messages where fixed phases lost 1,100 to 4,500, though two of those three pairs also differed
in the rule above. We do not know why.

## Left as it is

- A machine that is really starved can still make reports late. Those that we saw came in the first second of a load,
  before shedding had begun.
- Past about 40 nodes on one disk, syncs took longer than a stop has. [slow-disks.md](slow-disks.md) traces that.

## With 1,260 gateways on the same machine

`peak-equipment` on 32 cores with a tmpfs, three runs of each, of 10 to 20 s.

| code | gateways' cores, and idle | their datagrams a second | confirmed | braked | on time a second |
|---|---|---|---|---|---|
| 41c275a, before trips, with a kill | 13.4 | | 80 to 88% | 78 to 87% | 81,000 to 92,000 |
| 2eebe59 | 7.5, 1.9 | | 84 to 92% | 86 to 93% | 111,000 to 133,000 |
| 12c2b0b: raised gateways, and one stall watcher a process | 6.3, 0.9 | 45,500 | 99.3 to 99.8% | 100% | 142,000 to 149,000 |
| 8a1dee2: three datagrams a brake | 5.1, 1.0 | 28,100 | 97.9 to 99.9% | 99.8 to 100% | 124,000 to 168,000 |

Over half of a gateway's samples are the kernel's, in waking it. The drill's injected delay wakes it a second time for each packet, which a real network would not. The nodes take 23 cores even while they refuse most traffic, as they did for the first release. So the way to fit is fewer wake-ups, and shedding will not do it.

We took the machine's quarter of headroom for granted, and timed the peak only after most of 0.4.0's checks were in. By then it had gone, in pieces of 0.5% to 2% each.

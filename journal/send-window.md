# The send window

Its probes have since given way to [numbered envelopes](shared-links.md).

## The problem

Admission knew nothing of the network. In `narrow-links` each host sends 5,000 datagrams or 40 Mbit a second through one queue, and bulk asks for far more. No stop was on time, and the cluster did not recover. Without the bulk every stop was on time (median 5.5 ms), with 99.994% of control messages.

With 20% loss and no limit on capacity, 4% of stops were on time beside bulk, and 99.7% without it.

## Options

| design | result |
|---|---|
| a token bucket below the retry timers | collapsed a real cluster, with 200 times the repeats |
| a window of packets that echoes open, timed by the kernel's stamps | 99.9% of stops and control in a model without replication, against 0.2% with no limit. Not built: it needs an echo every half window on any network, and the protocol is not given the kernel's stamps |
| a predicted queue, at a rate that probes have proved | built |

Every link already keeps a bound on its peer's clock, so a peer can say how much longer than usual one packet took. A probe behind a burst then gives a lower bound on the link's rate. A late reader can only lower that bound, so the best sample is the one to believe. A process with room to spare probes four times a second at most.

## What it took

These are simulated, one run of 2 s each.

| step | stops | control |
|---|---|---|
| pace entries and bulk, starting from 16,000 datagrams a second | 0% | 0.9% |
| start from 3,000, and send repeats through the window | 45% | 50% |
| hold bulk to 64% of the link | 0% | 23% |
| merge small frames while the queue is long, treat a long queue as strain, and keep entries small | 95% | 99.91% |
| raise a known rate only as far as two probes agree, and admit smaller bursts (15 s) | 100% | 99.98% |

Bulk then gets 8% of its offer.

- I expected bulk's bytes to be the whole problem. Once a queue had formed, the cluster stayed down with almost no bulk: repeats, forwards, routes and prompt acknowledgements each took a packet, and filled the links alone.
- A first guess that is too high cannot be corrected in time, because the probes wait in the queue that it built.
- A peer that has only had queued envelopes takes their delay for the usual one. One such probe tripled the rate, and built a queue of 50 ms.
- A window that is topped up never seems empty, so its probes showed only the rate that it already had. It stuck at 28 MB a second on a link of 1 GB. Each probe now also measures the last burst alone.
- The log is shared by all priorities, so pacing it is not enough. Bulk has to be kept out of it, and an actor's send has to be refused in its job, because a logged refusal carries the payload.
- Busy hosts delay every hop by 5 to 10 ms for 100 ms at a time. That looks like a narrow link, so lateness must last 200 ms unless the link is already short. This is reasoned from earlier traces and has a unit test, but has not been run on such hosts.

## Loss

Large entries were lost again and again, and stops waited behind them. The first cure counted, for each leader, commits after which both followers reported a gap. It lifted stops only to 13%: one follower was usually far behind and reported an older gap, and each takeover forgot the count. Counting any open gap, for the whole process, and no longer packing 8 KiB of other frames into a stop's envelope gave 318 of 318 stops. Bulk to equipment falls from 44% to under 5%.

That also counted gaps from packets that had merely overtaken each other, and cut the bulk of `actor-stops` from 99.8% to 69% on a sound network. So a halt counts only once a repeat has been lost too.

## Large bulk on a fast link

With the window, `heavy-payloads` (simulated, 2 s, seed 1) delivered 15% of its megabyte bulk, against 67% before. The limit for losses was the first suspect, and was wrong: it never applied, and no link was ever thought short. With no loss at all, 100% was delivered.

The fault was older, and lay in catching up. One lost datagram makes a follower of a fast log far behind, so that it must ask for its entries. Two things then kept it there until it lacked 64 MiB, at which the leader refuses bulk:

- It could ask for 100 MB a second in all, and the log grew as fast. Now only what it gains on the log counts.
- After a further loss it waited up to 200 ms for the credit for resends, and meanwhile spent its allowance on entries beyond the gap. It sets its own pace, so the leader now goes back at once, at most once a round trip.

| bulk delivered, by seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| before the window | 67% | 100% | 64% | 100% |
| with the window | 15% | 100% | 91% | 77% |
| counting only the gain | 48% | 100% | 100% | 100% |
| and going back at once | 100% | 100% | 100% | 100% |

`narrow-links` keeps 634 of 634 stops, and the case with 20% loss 318 of 318, though with 1.4% of its bulk against 4.6%. These drills were not run on real processes, where a follower that catches up may now read more each second.

## Why it failed on real processes

With that design `narrow-links` had 17% to 28% of its stops on real processes, and every stop in the simulator. We suspected late readers. Giving the simulator
[processor time](../docs/internals/simulation.md#processors) did not reproduce it. A trace of every probe did: on a link of 40 Mbit/s, samples showed up to 919.

The probe was a packet of its own on the prompt lane. The shell holds lazy packets back while it runs a job, so the probe overtook the burst that it was
meant to follow. The window then let out 40 ms of queue at once. A fair queue in a real host would do the same.

Now the probe is a frame at the end of the burst's last envelope, and the kernel's stamp takes out the time for which that lay unread. It needs no packet or
wake-up of its own. On a tenth of `peak`, simulated, that took datagrams a message from 1.087 to 1.082.

| step | real `narrow-links`: stops, control | simulated, bulk in the stops' own logs: stops late of 401, at 30 Mbit/s and at 3,000 packets a second |
|---|---|---|
| before | 28%, 80% | 21, 92 |
| probes end a burst; small frames wait for the window too | 97.6%, 99.98% | 31, 95 |
| large envelopes in slices; lone turns refuse their excess in the job | | 5, 22 |
| log every turn over 8 KiB in paced pieces (dropped) | | 0, 6, but 22% to 82% of control |
| budgets as soon as the link is the limit; run arrivals at once, so that no entry carries them | | 0, 0 to 2 |
| use 90% of the rate, and lower it by a fifth at most | 100%, 99.99% | 0, 0 |

The real runs took 4 s each, on a host with a load of 30 to 65. A later one of 15 s had 633 of 634 stops, 99.99% of control messages and no late report.

- A turn that ran alone had no budget, and its refused sends were logged with their payloads. An actor that was behind therefore logged 100 KB of overdue messages, and fell further behind.
  The same spiral made reports late under loss on a starved core: about 1,800 of them in one of two runs before, and 0, 0, 7, 77 and 132 in five after.
- Pieces hold their actor. That protected the link, and starved the control messages for the same planners.
- A probe in an envelope that had waited for the window counted that wait as the link's, and the rate collapsed. It now carries its own time.
- A rate that was 7% too high let the queue creep up. The gauge then halved it, grew back, took that growth for a new link, and stopped pacing.

## Pacing what was not narrow

Pacing every lane made a wrong rate dangerous, and two cases found one.

- `plain` has a client whose thread is nearly full. Its packets leave milliseconds after they are stamped, which looks like a queue. Pacing held them up further, and runs fell to under 2% on time for good.
  Bounding the wait did not cure that. So a link that has shown 230 Mbit/s is not paced at all, and lateness under 10 ms does not lower its rate. Four runs then had 60% to 100%, at a load of 66.
  Ignoring late probes while the process waits for a core made no difference that we could measure, and was dropped.
- With a tick of 100 µs, traffic has no bursts. It showed only its own rate, 90% of which was always too little, so one slow moment closed the window for good. Probes that meet no queue now double the rate.

## Slack

A message of 25 ms was repeated after 35 ms at the earliest. Asking for a prompt receipt costs a packet and two wake-ups, and so does a second copy, which needs no timeout. So messages under 45 ms are sent twice, and not batched.
The limit leaves out the 50 ms messages of `peak`. Simulated with 0.02% loss, none of 400,000 was late at 20,000 a second. With 0.5% loss none of about 2,100 was, at under one a second. The price is 2.3 datagrams a message at that rate.

# drill-1: with no fault, the peak deposes live leaders and misses accepted work

Status: partly fixed

Found by the project's own drills. Three runs of 30 s of 27bd9fb on 32 cores had 48 to 102 takeovers, where ba1f8c9 had 3 to 55. Between 124 and 437 accepted operations missed, and the checker excused all as stalls. Groups of four fell from over 99.6% on time to 89% to 95%. It has not been bisected.

The cause is a lack of processor time, as far as it was traced. Three simulated seconds of `peak`, where work takes no time, had no takeover and no miss. A tenth of it on four shared cores was traced with a patched build. Nearly every gap of over 4 ms in a node's own thread was a wait for a core, and hardly any was its own work. In one run 225 of 226 takeovers were for a stop whose entry had not come, which is what takeovers are for. Most accepted messages that missed had 20 to 50 ms left, and their node then lost its core for about that long. The margin below which a message is waitlisted ended at 20 ms. The quiet 32-core machine was not traced.

The fix of [drill-8](drill-8.md) lets that margin follow the node's recent stalls. In three pairs of 15 s, its first form took the excused misses from 18,676, 11,216 and 5,496 to 1,142, 1,342 and 1,496. That build also had the priorities that [drill-2](drill-2.md) rejects. Those messages are now refused, so no more of them are on time.

Still open: takeovers, late reports, misses in a stall that is longer than recent ones, and accepted groups that miss as `votes_missing`. A booking leaves no room for stalls, and taking `Load::slip` off an offer's `until` is an untried lead.

In the one whole pair with the final fix, the host withheld 94 core-seconds from the old code and 271 from the new. The old confirmed 84% of stops, and **the new collapsed, with 0.14%**. The host is the likely cause, but the fix has not been ruled out. [Performance](../figures-of-0.5.0.md#waitlisting-by-recent-stalls) has the runs.

Not built: reporting as refused a message that expires in the entry that admitted it. That would only rename misses.

Test, expected to fail: `testing/bugs/run.py drill-1`.

Later fixes have made it worse. At ddd8f24, without link-time optimisation, the peak had about 970 takeovers in its two better runs, where 0.4.0 had 144 and 213, and carried half as much ([the runs](../figures-against-0.4.0.md)). The suspects were the drill's own stall probes, a node's lookout thread, the schedule's index by actor, and waitlisting by recent stalls.

That regression is partly mended. The peak sits at the edge of 32 cores, and past that edge nodes refuse much to save a little, so a few percent of processor time cost tens of percent of messages. Suspects were switched off in turn, in short runs. These causes were found:

- Since d0b17a1 each job began by reading its thread's processor clock. The kernel then brings the thread's account up to date, and takes the core if its slice is spent, which is 0.3 ms for the I/O thread. That explanation was not traced in the kernel, but the counts fit it: more context switches, more cycles, and more jobs that the standby overtook. Now the thread reads its clock when it has just woken, and a job counts from there (`crates/node/src/meter.rs`). The cost: a job is let off the time for which its thread had no core between that reading and its start, up to 20 ms, but never more than it had worked by the first look at it.
- Since 09b4b19 the drill reads the statistics of a dozen threads in each node, five times as often. It now leaves out helpers that no message waits for, which can only make it excuse less.
- Since 06d502c each send and each check of a stream added up the booked reports, for about 3% of the protocol's instructions. A running total now spares that, with the same answers.

Together they took three runs of 6 s from 219,000 to 266,000 messages a second to 237,000 to 315,000, and from 30 to 52 takeovers to 10 to 30. 0.4.0 had 362,000 to 399,000, and 6 to 28. The three were not measured apart.

Wrong guesses: switching off waitlisting by stalls, or the early seals and acknowledgements, changed little. After the fix, so did switching off the lookout, or the reading of stolen time.

What is left: with no probes at all, two runs carried 325,000 and 372,000. Before the third fix the protocol ran 14% more instructions a message than 0.4.0, without link-time optimisation, spread over many fixes. The schedule's index by actor is about a tenth of that.

Whole runs of 42022e6 on a calmer host confirm that: 245,000 and 283,000 a second, where 0.4.0 had 398,000. Nothing more was tried.

Test: `meter::tests::a_job_soon_after_a_mark_asks_the_kernel_nothing`, in `crates/node`. The other two changes only save time, and have no test of their own.

The shedder and patient followers [end the regression on a calm host](../short-of-processors.md#whole-runs): 399,992 a second with 5 takeovers, in one whole run. Groups of four are still at 95%, and a host that withholds its cores [still collapses it](../short-of-processors.md#open-a-host-that-withholds-its-cores).

[Four loops of that collapse](../crowded-hosts.md) are cut, by measurements on a fifth of the peak. The whole has not been run since on a host that withholds cores.

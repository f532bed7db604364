# noise-2: stolen time costs refusals and deadlines

Status: partly fixed

Found by the project's own benchmarks, on [200 virtual machines](../where-the-time-goes.md#d139a296-beside-the-earlier-build). Nodes that were idle 82% of the time refused 5.1% of bulk, 85 accepted operations missed, 21 reports were late, and leaders changed 5,300 times for eight faults.

[The journal](../stolen-time.md) has the causes and the fixes. `processors::stolen_time_refuses_nothing_on_hosts_that_have_room` and `groups::nor_is_one_whose_actor_waits_for_a_coordinator_that_has_stalled` test them.

What is left:

- **[On a set that lost twice as much time](../where-the-time-goes.md#5e8e785c)** two reports were late by 29 ms, and 12% of wide groups and 1% of lifts failed. Stops went unconfirmed 1.12 times as often as the probe's, against 0.68 in the run before. The clients' second I/O thread may have caused some of that. None of it is traced.
- **[On 200 machines](../where-the-time-goes.md#c843d77d)** 0.5% of bulk and 2% of wide groups were still refused, [mostly beside a busy loop](../crowded-by-others.md), which no longer counts.
- **About one zone stop in ten did not brake in time there,** nearly always because the host of a gateway or of the button stalled. [The journal](../stops-on-noisy-hosts.md) traces that run, and has the fixes for stops that never left, for two false alarms of late reports, and for gateways that woke on a withheld core.
- **Stalls still cost deadlines.** Those runs lost 0.1% to 0.3% of 50 ms messages and 0.2% to 0.4% of lifts, and confirmed 84% to 93% of stops.
- **Under 10 ms of jitter,** simulated, [an accepted group misses](../noise.md#heavy-jitter) in up to half of the runs of 2 s, mostly in the first second.
- **The 21 late reports were not reproduced.** [calm-1](calm-1.md) is their likely cause.
- **A message that is accepted before a group's hold begins,** and is not released or not cheap by then, can still miss if the decider stalls. Across hosts the checker knows no holds, and calls that a broken promise.

There is no test of what is left.

# Loads under which a promise has been seen to fail

In these cases the runtime fell short of a promise, or of a stop's deadline, though outcomes stayed true. The list is as it stood at 9373d929, and its figures are from several earlier builds. [Known issues](../docs/known-issues.md) lists the bugs that are open now.

Accepted work can miss, and reports can be late:

- **On a full worker**, an accepted turn, a group or a report can rarely be late: in 4 of the last 1,500 [random workloads](../crates/sim/README.md#random-workloads).
- **Messages and groups beside a flood, on real processes.** In [audits](audit-results.md#with-no-fault) with no fault, 6 of 231,026 accepted sends missed with no stall to explain it, and 54 more while a node was short of a processor.
  Floods there also get live leaders deposed, 25 to 43 times in 100 s. Five of the six missed during such a takeover. The cause is not known.
- **Control traffic that saturates a node's own thread.** A thread that loses its core inside a turn can make that turn `Missed(Expired)`.
  Such a node waitlists what has under 20 ms to spare, and two whole runs of `plain` had [no miss](figures-of-0.5.0.md#waitlisting-by-recent-stalls).
- **Heavy packet loss, or far too few processors,** can still make reports late. With 10% loss, three nodes and two busy loops on one core, 11 to 57% of the actors' 1 KB messages were on time, and
  0 to 132 of 25,051 reports came late, all to stalled senders. With 15% loss beside a flood, one simulated run of 40 had one late report.
- **A machine with no processor time to spare** gives [late reports](../docs/performance.md#one-machine), above all in the first second of a load.
- **Thousands of sends with one deadline of over 1 s**, which have left for a zone that does not answer, can be reported late. So can a client's, at any deadline. Those that have not left are [refused in time](../docs/overload.md).
- **After a blackout**, an actor's report can be late by the outage if its target's word does not reach it.
- **A network that often holds packets up** made accepted messages miss in each run of `peak-equipment` on [200 machines](../docs/performance.md#separate-machines).
- **Groups under overload.** On real processes `groups-collapse` delivered 442 groups a second at an offer of 500, and only 208 at 2,000.

Stops can be late:

- **A gateway can be told of a safety command after the bound**, on such a network or a starved machine. Most of those seen were default stops, whose machines had braked.
- **The first moments of a flood on a narrow link**, before the [send window](../docs/overload.md#when-the-network-is-the-limit) knows its rate. About one simulated run in twenty misses one accepted message then.

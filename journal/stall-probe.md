# One stall probe for a host

The drill's checker excuses a miss only for time that the machine measurably took. Each process had a thread for that, which woke every 20 ms and read the host's statistics every 200 ms. A profile of the peak gave those threads 1.5 of 53.6 µs a message, and 2.8 of 63.4 with gateways. That is the measurement using up the cores whose lack it then excuses.

| Option | Processor time | Loses |
|---|---|---|
| No probe | −3%, side by side on a tenth of the peak | Every excuse, so no drill passes on a shared machine |
| A longer period | Not tried | A wait is placed less exactly, so it excuses more |
| One thread in the conductor reads every process's `schedstat` | Not measured by itself; at most those 3% | A freeze of one process alone |

The last was chosen. The freezes of one process that a drill has are its own pauses, which it records as faults. The old probe counted them twice, with 20 ms on top, so the checker now excuses less.

A slow write or sync can only be timed inside its process. Recording it there would have been simplest, but a call that is slow because its thread was preempted would then count once as a call and once as queueing. So the process tells the probe, which takes the longer of the two, as before.

**Wrong guess.** I took the new probe for stricter everywhere. A review found two ways in which it was looser. Time for which the probe's own thread was blocked, as in growing its file, passed for a freeze of every process. And two new background threads of a node were not on the list of those whose queueing excuses nothing. Both are fixed.

The probe's time is no longer among a report's cores, so figures before and after differ by that as well.

## The shaper

The drill's link shaper copied every datagram into a heap to delay it by 250 to 500 µs. Lazy datagrams wait up to a tick in their socket, so most have served that delay when they are read. A prototype let them through and saved 1%, but gave them their real time of arrival, which hides the injected delay from the clocks' bounds. Now the shaper says when the datagram would have arrived. That form was not measured by itself.

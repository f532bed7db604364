# Strain may delay only what was not promised

An idle node whose wake-ups were 0.6 ms late accepted held messages with a 6 ms window, and missed 38 to 53 of 100.
Wake-ups that average over 0.35 ms make a node *strained*, and one function then answered "this can wait for the tick"
for everything. Admission knew that, and left strain out when it counted on an exact alarm. The alarm did not.

| Option | |
|---|---|
| Admission counts on the tick under strain | It refuses every window under about 12 ms on an ordinary virtual machine, and still misses what was accepted just before the strain began. |
| Strain needs a full host too | It cures the idle node alone. A busy one would still miss what it had accepted. |
| **Alarms of promised work ignore strain** | Chosen. Admission and alarms ask one question, `Step::can_wait_for_ticks`. The cost is a wake-up under strain for each held message or timer with under 25 ms to spare. It was not measured under load. |

Reading the other callers found timers with a deadline. My first two tests for those passed without the fix. The
simulator's `wake_latency` makes no node strained, since only its model of processors reports wake-ups. And a timer
under one tick was exact already, so only deadlines between one tick and that plus the lateness were at risk: 10 of 500
between 10 and 11 ms were missed, and now none.

On real processes with a timer slack of 0.6 ms, 98 of 100 held messages were then delivered, and 99 of 100 behind a held
one. The rest were refused, and none was missed. That is one run of each, at a load average of about 75 on 32 cores.

# What a drill's report may charge to a fault

## The problem

The report charged each failed stop to the latest fault. On a network that loses 30%, a harmless clock step was charged 176 failed stops, while 185 failed without it. A zone that was dead for 4 s had a "longest outage" of 0 ms, because no stop was sent.

## Options

| Option | Result |
|---|---|
| Run the scenario again without the fault | Not built. It doubles the time, and on real processes the second run has other noise. |
| Charge only within the fault's zones and time, and nothing to faults that take no time | Not built. It mends the clock step, but not a harmless slow disk on the same network, and it would hide a clock bug. |
| Charge the excess over the rate among operations that met the same faults but this one | Chosen, in its third form. |

1. The first form compared with all of the earlier fault's time, its second of recovery too. That thinned the rate, so a harmless slow disk inside an outage was charged 4 of its 74 failures. It also preferred a standing fault to one that had ended, and gave 22 of 43 failures to the kill that had left a quorum. Faults are now ordered by their start, and their phases kept apart.
2. The second took the measured rate for the true one. In a real demo, three lifts failed and the few lifts outside both faults had no failure, so all three were charged to the faults. Such failures occur with no fault: see the simulated demo, seeds 1 and 2.
3. The third tests the two samples against each other. Alone that would clear a kill of the one stop that failed as it struck, so a fault's first 250 ms are a sample of their own. Evidence in any phase counts for all.

## Results, simulated

| Scenario | Before | After |
|---|---|---|
| 30% loss and a clock step | 176 to the step, outage 2,083 ms | 0 of 20; 190 to no fault |
| A dead zone, and only lifts | 0 stops, outage 0 ms | Dashes, and 195 of 401 lifts |
| 15% loss and a clock step, 40 seeds | | Never charged, of about 110 failures a run |
| The same with a disk that is 10 µs slower | | Charged in 2 of 40 runs, with 5 and 3 failures |

`stops_failed` and `stop_outage_ms` are unchanged, since targets are judged by them and they must not get more lenient.

## Damage that lasts

A shard whose three disks are wiped stays down after the fault has ended, and [a later pause was charged with that](bugs/0.7.0/signs-3.md). Letting every wipe reach to the end of the run would charge it with any later stall, and miss other lasting damage. So the evidence decides. After a fault's second of recovery, the operations that no fault reaches are cut into stretches of at least a second and 20 operations. The fault reaches on while each stretch fails more often than those before it did, if chance would give all of that in under one run of 1,000. Faults that destroy data are tried first, and then the earliest.

## Left

- A harmless fault that ends just before another does lasting damage can be taken for its cause, unless that other destroys data.
- A fault that reaches every operation of a run leaves nothing to compare with. If it can take time, it is charged with all failures.
- Two faults that strike the same zone at the same moment cannot be told apart, and the later in the list is charged.
- Other traffic is counted by the timeline's moments, without zones. Its failures come in bursts, so a stall of the machine during a fault is charged to that fault.

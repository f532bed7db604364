# The last check of records for 0.6.0

A model that wrote none of the runtime ran the [record check](record-check-of-operations.md) on a shared machine of 32 cores.

## The final runs

**The check did not hold.** Two soaks of 30 minutes ran side by side, with fresh seeds and upgrades from 0.5.0. Neither found a lost or doubled message, a torn group, a broken rule, or a machine that moved after a stop.

| code | seed | clean rounds | turns | changes of the fleet | stops to 70 nodes |
|---|---|---|---|---|---|
| 66f2257e | 100 | 68 of 74 | 2,921,152 | 118 | 36 |
| That, with fixes that were not yet merged: of rests-6, rests-9, recovery-6 and the stale trip below | 91 | 72 of 74 | 3,049,014 | 118 | 59 |

| failure | rounds' seeds | cause |
|---|---|---|
| `actors` listed a machine as stopped while it drove. | 10009, 10012 | By reading: the leader keeps a gateway's word that it is tripped until its next call, up to a second later. The run with the fix had none. |
| An actor's report was late after hosts rebooted. | 10006, 9115 | [outages-1](bugs/outages-1.md) |
| An actor's report was 11 ms late with no fault. | 10009, of the ledgers | Not traced. Earlier soaks had two such, of 2 and 10 ms. Waits of under 5 ms for a core are not recorded. |
| A client's report was 7 ms late. | 10015 | It had waited for a core. |
| An accepted group missed as `expired` with no fault. | 10003 | A rule held its sender's earlier group to one of its members for the whole window. The checker does not allow for that, and the reason does not name the rule. |
| 59 turns ran only once the nodes were stopped at the round's end. The two that were read were reports, for which the checker found no send. | 9113 | **Not traced.** Either those reports waited for a change of leader, or the rig took the cluster for quiet too soon. |

At 66f2257e the archives of 0.1.0 to 0.6.0 open, and `testing/bugs/old-tutorial` builds and runs the tutorial of 0.5.0 with no edit.

## Earlier runs

| code | clean rounds | finds |
|---|---|---|
| The runtime of 9373d929, for 20 minutes | 43 of 48 | Three cases of [steps-3](bugs/steps-3.md), outages-1, and one report that was 10 ms late |
| Steps within a term, before they were merged, twice for 14 minutes | 62 of 66 | The stale trip, outages-1, one report that was 2 ms late, and one fault of the rig |
| 8bf33929, in rounds aimed at `apply` | 8 of 9 | One fault of the rig |

## Faults of the rig

| it reported | cause | now |
|---|---|---|
| A lost brake | Clients were awaited one by one, so one that had exited counted as a gateway for 2.6 s more. | They are awaited side by side. |
| A failed `replace` | Another fault had taken its spare down. | Only that refusal is repeated, once, and only if the spare was down. |
| A turn that returned after a restore | A process id came twice. | Processes are numbered. |
| A turn without its cause, after copies made node by node | The message was sent before the restore, which the manual allows. | The check dates it by its sending. |
| A job with no outcome | `send` prints in the order of its input, and was killed while an earlier line waited. | Lines behind one that is not yet due are excused. |

The lost brake had been blamed on a gateway that had begun to close. Excusing those would have left the end of every round unchecked.

## New checks

`fuzz/fleets.py` now compares `actors` and `tap` with what gateways were handed. Both checks of the tap's output failed on a doctored record, and both of the list failed when its answers were inverted. Six seeds held before a later one found the stale trip.

## A test that may show little

`one_nodes_bulk_gives_way_to_its_neighbours_control` still passed when the gauge was made to ignore all samples of a shared link. Bulk then got 8 to 19% through, against 0.4 to 12%, and the limit is a mean of 40%. No other mutant was tried.

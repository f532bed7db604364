# drill-3: reports are late in `peak-faults`

Status: open

Found by the project's own drills. One whole run of 27bd9fb had 194 `late_report`, confirmed 99.26% of stops, and had outages of about 1 s after a kill. Builds shared the machine in its last 100 s, but reports were late from 10 s on.

No fix was tried for it alone. Three whole runs of 804d330 on a calm host had no late report, but nor had two of 27bd9fb; a third of those, on a starved host, had 215. `peak` has late reports with no fault whenever the host withholds cores ([drill-1](drill-1.md)), which may be the cause here too.

The outages are probably not the kill's. A drill's "longest outage" runs from a failed stop to its zone's next stop that is on time, and a zone of the peak has only five stops a second. So one stray failure can read as hundreds of ms, and the longest of many as a second. A virtual run of the whole peak, with the busiest node killed and restarted, failed none of 406 stops. Six real runs of 12 s with that fault failed 0 to 2 of 1,232 stops each, and one of those showed an outage of 514 ms for two stops. None had a late report that the checker did not excuse. Three were after the later fixes of drill-1.

Test, expected to fail: `testing/bugs/run.py drill-3`.

With the [one controller](../short-of-processors.md), profile-guided, a whole run from which the host withheld 186 core-seconds had no violation. All 240 stops that were not confirmed fell between 15 s and 29 s. The withholding was read only as a total, so that it fell there too is a guess; the first killed node was down from 10 s to 20 s. Three messages missed as `handler_failed`, though no handler fails in a drill, so a job that only lacks a core can still be given that reason. A run that lost 4,829 core-seconds collapsed from start to end, and confirmed no stop.

That wrong reason is mended. A job was blamed once its thread's processor clock showed about 2 ms too many, and that clock can run on while a hypervisor withholds the core: a loop of 0.1 ms was charged 2.6 ms, once in four minutes on a calm host. The drill's three cases were not traced, so this cause is inferred. Blame now needs the kernel's ticks, which a withheld core does not get, and allows for the node's recent stalls, since a thread may sleep for a lock whose holder has no core. A handler that overruns by less than two of those ticks now misses as `expired`. Test: `meter::tests::a_thread_s_clock_that_ran_on_without_its_core_proves_nothing`.

# known-29: followers' patience costs stops on a noisy host

Status: open

Found by an outside reading of the manual and the journal (a model). With a node paused twice a second and stalls of 10 to 50 ms, 98.3% to 100% of stops braked in time, where 0.5.0 had 99.7% or more. [The journal](../../short-of-processors.md) has the runs. It was not traced.

No fix was tried. It has no test of its own, since all braked in the simulator. `run.py drill-4` runs that scenario without the pauses.

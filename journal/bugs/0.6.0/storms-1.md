# storms-1: 200 nodes on a crowded host may never become ready

Status: open

Found by models during [the refused work](../../refused-work.md). Six runs of `peak-equipment` at 3de4c3d9, on a host that withheld a fifth of its 32 cores, never became ready. With no load they spent 50 s at 65% system time.

Cause: four loops feed each other. Too many nodes propose the first layout at once, silence brings a whole handshake, doubts do not back off when ticks are late, and gateways ask to attach ten times a second.

`journal/storms-of-doubt.md` in 60e17934 has fixes, which rest on its work on links. They have not been taken.

There is no test of its own. `run.py drill-2` runs that scenario, and needs a whole machine. It was not run again.

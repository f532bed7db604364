# drill-8: reports are late and accepted work misses without processor time

Status: partly fixed

Found by the project's own drills. With 10% loss, and one core for the drill and two busy loops, two runs of 27bd9fb had 114 and 0 late reports, and 109 and 37 accepted misses.

One cause: the margin below which a message is waitlisted ended at 20 ms, and ignored the work ahead of it. A node now promises nothing that three of its recent stalls would make it miss. Its test passed on one seed, and failed once other fixes had moved the run. Up to 7 of 10,000 accepted messages still miss in 11 of 24 runs, so `a_node_that_keeps_losing_its_core_accepts_nothing_that_then_misses` now takes three seeds and is expected to fail. The late reports have not been looked into.

Test, expected to fail: `testing/bugs/run.py drill-8`.

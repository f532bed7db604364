# drill-8: reports are late and accepted work misses without processor time

Status: open

Found by the project's own drills. With 10% loss, and one core for the drill and two busy loops, two runs of 27bd9fb had 114 and 0 late reports, and 109 and 37 accepted misses.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-8`.

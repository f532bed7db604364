# drill-3: reports are late in `peak-faults`

Status: open

Found by the project's own drills. One whole run of 27bd9fb had 194 `late_report`, confirmed 99.26% of stops, and had outages of about 1 s after a kill. Builds shared the machine in its last 100 s, but reports were late from 10 s on.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-3`.

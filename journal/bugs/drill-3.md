# drill-3: reports are late in `peak-faults`

Status: open

Found by the project's own drills. One whole run of 27bd9fb had 194 `late_report`, confirmed 99.26% of stops, and had outages of about 1 s after a kill. Builds shared the machine in its last 100 s, but reports were late from 10 s on.

It has not been run whole since, and no fix was tried for it alone. `peak` has late reports with no fault whenever the host withholds cores ([drill-1](drill-1.md)), which may be the cause here too. The outages were not traced.

Test, expected to fail: `testing/bugs/run.py drill-3`.

# known-38: idle clients' roll calls of a very wide set may depose live leaders

Status: open

Found by an outside reading of the manual and the journal (a model). A script with 60,000 candidates and 300 idle clients had no note and no test.

Test: `testing/bugs/run.py known-38`. It had come to end in its set-up, which is mended. These are single runs, with nodes and clients on three cores of a crowded host:

| Clients | Candidates | Takeovers | Failed stops of 2,000 |
|---|---|---|---|
| 300, twice | 60,000 | 0 | 0 |
| 300 | 65,535 | 0 | 0 |
| 571 | 60,000 | 8 | 461 |

The script fails only from 50 takeovers, so it passed each time. The last run had no control, and may show only the crowding.

No fix was built. By reading, each client gets 7.5 KB and goes through every candidate four times a second, even if nothing has changed. A call could name the digest of the roll that its client has.

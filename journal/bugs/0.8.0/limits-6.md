# limits-6: on a full host, a stop of all zones fails the zones' stops, and reports and brakes are late

Status: open

Found in 0.8.0 by an outside test (a model). It is [milder now](../../wide-repeats.md): its script passed in 5 of 7 runs. The stop of all zones still fails on that host.

- **Kind:** time.
- **Takes:** `gates`: 30 nodes and 180 gateways on two cores, five zone stops a second, and one of all zones.
- **Seen:** no stop of all zones brakes in time. It is over within 2 s of the load's end.

  | Offered | On time | Zone stops braked | Control | Bulk | Default stops | Late reports | Late brakes | Gateways' cores |
  |---|---|---|---|---|---|---|---|---|
  | 2,979 | 2,866 | 67% | 92% | 100% | 1,458 | 69 | 74 | 0.22 |
  | 5,951 | 4,518 | 58% | 77% | 74% | 1,924 | 1,070 | 357 | 0.24 |
  | 11,920 | 6,106 | 58% | 73% | 25% | 1,993 | 2,547 | 328 | 0.22 |
  | 29,959 | 8,429 | 67% | 61% | 0% | 1,865 | 6,646 | 418 | 0.20 |

  Without the wide stop, 12,000 offered gave 10,379 on time and 38 late reports.
- **Cause:** the wide stop needs more than 20 ms of the two cores. In the simulator it fails with no other load, and 86% are confirmed without gateways. No loop was found. With no default stops (`nodefault`) the simulator delivers 2,043 a second instead of 5,510, probably since a gateway with an open trip keeps waking. Slower repeats of default stops, or of stops, change nothing. With gateways' and clients' threads not raised (`nort`), no stop was on time in two real runs, against 22% in one beside them. Those had uncontrolled stolen time.
- **Runs:** 2 of 2. Control 0 of 2.

Test: `testing/bugs/run.py limits-6` is expected to fail.

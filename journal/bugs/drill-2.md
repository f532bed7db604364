# drill-2: `peak-equipment` collapses on 32 cores

Status: open

Found by the project's own drills. In one whole run of 27bd9fb, 76% of stops braked, with 22,704 `lost_brake` and 8,251 `late_report`. Most stops failed in the last minute, when the whole machine was starved. Real-time threads and the drill's own records are suspects. One source of `lost_brake`, overload-7, is fixed; the drill has not been run since.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-2`.

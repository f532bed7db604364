# drill-4: stops failed in a whole run of `two-zones-equipment`

Status: open

Found by the project's own drills. In one run of 27bd9fb nothing failed for 43 s, and then 368 stops did, with 9 `lost_brake`. A stall of the host was not ruled out. The cause of those `lost_brake` may be overload-7, which is fixed.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-4`.

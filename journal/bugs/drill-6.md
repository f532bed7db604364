# drill-6: accepted messages and groups miss with no fault

Status: open

Found by the project's own simulator. At 27bd9fb the random workloads 2000101311, 2000101330, 2000101360 and 2000101432 failed, as did the wide seed 1000040083, and 3 of 1,500 fresh workloads. A seed means something else after each change of the protocol, so the script searches a range.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-6`.

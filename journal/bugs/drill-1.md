# drill-1: with no fault, the peak deposes live leaders and misses accepted work

Status: open

Found by the project's own drills. Three runs of 30 s of 27bd9fb on 32 cores had 48 to 102 takeovers, where ba1f8c9 had 3 to 55. Between 124 and 437 accepted operations missed, and the checker excused all as stalls. Groups of four fell from over 99.6% on time to 89% to 95%. It has not been bisected.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-1`.

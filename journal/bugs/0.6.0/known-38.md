# known-38: idle clients' roll calls of a very wide set may depose live leaders

Status: open

Found by an outside reading of the manual and the journal (a model). A script with 60,000 candidates and 300 idle clients had no note and no test.

Test: `testing/bugs/run.py known-38`. It needs six idle cores, and was not run again, so it may pass. No fix was tried.

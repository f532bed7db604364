# drill-7: work is still refused in the calm after all faults

Status: open

Found by the project's own simulator. The wide seeds 1000050225 and 1007000477 showed it at 27bd9fb. A seed means something else after each change of the protocol, so their passing would not show that it is gone.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-7`.

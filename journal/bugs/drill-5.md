# drill-5: an accepted control message misses behind another sender's large turn

Status: open

Found by the project's own simulator. A turn that sends 4 MB makes an accepted message of 50 ms miss, in 7 of 20 simulated seeds of 27bd9fb.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-5`.

# recovery-4: a missing `layout.txt` or `keepers.txt` was written anew

Status: fixed

An independent test of recovery (a model) found it: an edit that the file would have refused moved a stop to another crane, and opened an interlock (`testing/bugs/recovery/missing-layout.py`, `missing-keepers.py`).

A missing record was read as an empty one. Now it is refused like a damaged one, if the directory has data of a release that wrote that record.

The test is `data_is_refused_without_its_records_or_under_another_clusters_key`. The fix costs nothing.

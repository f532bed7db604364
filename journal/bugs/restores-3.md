# restores-3: a disk that 0.4.0 wrote before a restore overruled a serving shard

Status: fixed

Found by an independent test of the fixes to restores (a model). Three nodes without a seat came up with their later disks of 0.4.0. The intact members stepped down and erased their logs, and a delivered stop was gone. Script: `testing/bugs/restores/disks-of-0.4.0-overrule-a-restore.py`, which builds 0.4.0 from the project's history.

Cause: such a disk has no ancestry, so it claims only the first entry, which every history covers. Its higher version of the seats then passed for news.

Fix: a replica whose log has gone on under this release takes such a claim for a rival.

Test: `a_disk_of_an_earlier_release_has_news_only_for_a_log_of_such_a_release` in `crates/replication/src/claims.rs`.

Cost: none known. The fix was not whole: see [seats-1](seats-1.md).

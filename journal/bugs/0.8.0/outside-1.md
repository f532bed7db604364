# outside-1: a backup whose volume hung filled the nodes' disks, and the cluster refused work

Status: fixed

Found in 0.8.0 by an outside test (a model), in 3 of 3 runs. The retention allowed 48 MiB. Each node kept 330 to 345 MiB of topic files, until its disk was full and jobs were refused. Every other backup failed with "is in another backup".

**Cause.** A replica deleted no file of a shard while it had a cut, not even those that were written after the cut. The client's I/O thread renewed the cut whether or not its program took anything.

**Fix.** A replica spares only the files that its cut lists. The client gives its cut up once its program has taken nothing for 30 s, which also frees the copies of the states.

**Cost.** A volume that pauses for over 30 s makes the backup begin again.

**Tests.** `testing/bugs/run.py outside-1`, and `a_backup_that_takes_nothing_keeps_only_the_files_of_its_cut_and_not_for_long` in `contract/topic_files.rs`.

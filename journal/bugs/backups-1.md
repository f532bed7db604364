# backups-1: `peak` collapses in the runs that take backups

Status: open

`bench/backups.py scenarios/peak.toml` puts 200 nodes on one ext4 disk, which [has not carried](../strain.md#left-as-it-is) more than about 40 before. Two [plain builds](../backups.md) collapsed there, one of them with no backup.

In two runs of a profile-guided build of 9a8161a8, the first backup succeeded, in 2.3 and 8.9 s, and the second failed because shards kept losing their leaders. The first run confirmed 34% of its stops, and a node grew by 157 MB. The second was ended before its report.

Next: run it on a tmpfs, with backups and without.

# Topics: whole replicas, shared topics, and `since` as a place

Outside tests of 0.8.0 lost records in three ways. Their figures are in each bug's file. The options below were weighed by reading, and their costs were not measured.

## A replica is whole only once it has looked

[jobs-1](bugs/0.8.0/jobs-1.md), [jobs-6](bugs/0.8.0/jobs-6.md), [jobs-7](bugs/0.8.0/jobs-7.md) and [admitted-14](bugs/0.8.0/admitted-14.md) each took "nothing is known to be missing" for "nothing is missing". Now one verdict serves `status`, seats, drains and leading. It names the seats under which the disk was surveyed, so a word from before a change of seats frees no former member.

| Question | Chosen | Rejected |
|---|---|---|
| When must a drain wait for files? | Always. | Only while the leaving node answers. A pause of 1.5 s is how jobs-1 began. |
| How does `status` learn of it? | A field of the replica's status. | An alert, which stands for 2 s after its cause, so every start would take that much longer. |
| What becomes of a damaged file? | It is renamed. | Under its own name it would count again after a restart, until the scrub came to it. Deleting it gives up every record for one byte. |
| Who decides that a leader hands over? | The leader, from the members' verdicts. | A follower that lacks files declines to lead. If all lack one, a stalling leader could then hand over to nobody. |
| Does `status` wait for the scrub? | Only for its first 8 MiB. | A whole pass, which takes 43 minutes for 20 GiB. |

The scrub reads through the page cache. So it finds damage under a cached file only once the kernel has dropped that.

## A topic shares only within its retention

See [jobs-2](bugs/0.8.0/jobs-2.md), [jobs-8](bugs/0.8.0/jobs-8.md) and [admitted-13](bugs/0.8.0/admitted-13.md). Failing a turn that publishes to a 257th topic could fail a stop. With no limit, made-up names would each cost memory, a look on every tick, and a file an hour.

So each `retain` pattern has one shared topic. Its name also lists the earlier patterns that overlap, as in `*!moves/*`. The name alone then says whose records may be in it, which decides both its retention under a later program and which readers get its gaps. A summary of the names that it has really had would be more exact, but needs a new table. Further topics of one pattern still share its bytes.

Log entries of 0.8.0 keep their old effect. Replicas replay from different snapshots, so a changed effect would give them different lists of files.

## `since` is a place

See [outside-8](bugs/0.8.0/outside-8.md) and [outside-4](bugs/0.8.0/outside-4.md). A reader begins at a shard's first record from its time on. Taken alone, that rule lets one old record from a clock that was a year ahead turn `--since 0s` into everything since. So a time over a minute ahead of the reader's clock counts only if no earlier time follows before the next plausible one.

The shard's monotonic clock was rejected. It may not count a full outage, and the history does not record it. So records from a slow clock that precede the first plausible one cannot be told from old ones, and are left out.

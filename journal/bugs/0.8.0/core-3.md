# core-3: delivered groups fill their coordinator's memory, past any setting

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** other (memory without bound)
- **Takes:** Groups with a long deadline. Here 4,000 a second, with an hour each, and `shard_memory_mib = 16`. No fault.
- **Seen:** Each group is delivered in milliseconds, and its sender hears so. The leader keeps 1.7 kB for each, and each follower 0.5 kB, until the deadline. After 120,000 groups the leader had grown by 206 MiB. Nothing is refused for it. At 100 groups a second with the longest deadline, that is 14 GB.
- **Cause:** Read. A tally and its logged decision stay until `keep`, which is the group's deadline (crates/proto/src/leader/group/coordinator/mod.rs, `handle_vote` and `advance`), although every voter has applied the verdict. Admission does not count them. The last line of journal/bugs/backlogs-3.md says so, but that bug is `fixed`, and no list or page has it.
- **Same mistake elsewhere:** A group that a shard refuses or aborts leaves the same record (read). So refusing does not stop the growth.
- **Likely fix:** Forget a commit once every voter has applied it, since a forgotten group can only abort and no member is left to ask. Otherwise count decisions against the share.
- **Runs:** 2 of 2. Control: 0 of 1, with 29 MiB of growth after as many groups.

Test: `testing/bugs/run.py core-3` is expected to fail.

# core-3: delivered groups fill their coordinator's memory, past any setting

Status: fixed

An outside test (a model) found it in 0.8.0. 4,000 groups a second, with an hour each, grew their coordinator's leader by 206 MiB in 30 s.

**Cause.** A decision was kept until the group's deadline, although every voter had logged it.

**Fix.** Such a commit is forgotten after about 1.5 s. No member is left whose turn a later verdict could change. An abort must stay, or old votes could still make a commit: that is [core-6](core-6.md).

**Test.** `decided_groups::a_delivered_group_is_forgotten_…` in the simulator's contract, and `testing/bugs/run.py core-3`.

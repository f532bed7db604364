# admitted-20: one lost disk and one restart halt a shard

Status: open

Found by an outside test of admitted bugs (a model). A newcomer restarted while it caught up, in 4 of 4 runs. The order loses nothing.

Cause: a restarted newcomer looks like one that had served and lost its disk.

Why it is open: no fix was tried. With a [token](../../continuity.md), a newcomer could note on its disk that it has never served, and be believed.

Test: none in the project.

Cost: none.

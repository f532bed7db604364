# losses-6: an old copy's commit was trusted where its terms differed

Status: fixed

Found by an independent test of restores (a model). A follower with a copy from before a restore skipped its leader's entries up to its own commit, and later led. See `testing/bugs/losses/old-commit-is-trusted.py`.

Cause: entries up to a replica's commit were taken to match unseen.

Fix: a follower compares every position that it is shown up to its commit, and its leader's first tip. If one differs it sets its log aside, as in [disks-1](disks-1.md), and the leader forgets what it had claimed.

Test: `histories::one_disk_from_before_a_restore_overrules_nothing`, in the cases in which only that node restarts.

Cost: a few comparisons for each append.

# mounts-9: a second upgrade counts as a restore

Status: fixed

Found by an outside test of the fixes for disks and layouts (a model), in 2 of 2 runs. A cluster went back to 0.6.0 and was upgraded again, and its machines then needed a resume.

Cause: the first upgrade's token is still in `layouts/`, and the directory of 0.6.0 has none.

The directory does lack turns that its node has confirmed, and the token is the only record of that. 0.6.0 misses a restore by renaming, and after any restore it stops no machine that has no trip. Forgetting the token was tried with the real 0.6.0, by deleting it. A machine was stopped under 0.7.0, and the cluster went back by renaming and was upgraded again. With the token the machine stayed stopped, and without it the machine drove (one run each). So 0.7.0 kept the token.

Fix: that start is now [refused](../../going-back.md), with the step to take: delete `layouts/`. The upgrade is then like a first one. It moves no machine, since each waits for an operator's order after any restart.

Tests: `an_upgrade_after_going_back_is_refused_until_the_files_outside_are_deleted`, and `an_upgrade_after_going_back_is_refused_until_layouts_is_deleted` on real processes.

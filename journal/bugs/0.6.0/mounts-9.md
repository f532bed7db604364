# mounts-9: a second upgrade counts as a restore

Status: open

Found by an outside test of the fixes for disks and layouts (a model), in 2 of 2 runs. A cluster went back to 0.6.0 and was upgraded again, and its machines then needed a resume.

Cause: the first upgrade's token is still in `layouts/`, and the directory of 0.6.0 has none.

The directory does lack turns that its node has confirmed, and the token is the only record of that. 0.6.0 misses a restore by renaming, and after any restore it stops no machine that has no trip.

Forgetting the token was tried with the real 0.6.0, by deleting it. A machine was stopped under 0.7.0, and the cluster went back by renaming and was upgraded again. With the token the machine stayed stopped, and without it the machine drove (one run each). So the token stays.

A whole fix would stop only the machines that have had no resume since going back. The node knows neither when that was, nor which of 0.6.0's resumes came after it.

Test, expected to fail: `a_second_upgrade_is_no_restore` in `crates/store/tests/going_back.rs`.

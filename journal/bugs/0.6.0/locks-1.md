# locks-1: a directory that was just closed was refused as being in use

Status: fixed

Found by CI, once in three runs: `a_failed_sync_is_reported_once_and_nothing_more_is_acknowledged_or_kept` got `Locked` when it opened its directory again. Another test of that program starts shells.

Cause: the lock belongs to the open file, and was released only by closing that. A child process shares every open file from its `fork` until its `exec`. So any program that runs a node and also starts other programs could fail to restart that node.

Fix: every lock is a `FileLock`, which unlocks before it closes, and Clippy refuses any other. The first fix covered only the store, and missed the locks of `history --append` and of `key`.

Test: `a_directory_opens_again_while_another_thread_starts_programs` in `crates/store/tests/real_disk.rs`. It fails without the fix, and so does `an_archive_opens_again_while_a_starting_program_shares_its_descriptor`.

Cost: one system call at a node's end.

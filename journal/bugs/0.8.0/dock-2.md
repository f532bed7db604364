# dock-2: a machine that `apply --full-stop` adds does not start stopped, and drives with no resume

Status: open

Found before the release of 0.9.0 by an outside test (a model). No fix has been tried.

- **Kind:** a machine moves that nobody has resumed.
- **Takes:** No fault. A file with a new machine on an existing shard, `--full-stop`, the restart and `release restart`. Its sets are not stopped. With `--unfinished`, a plain `apply` adds it and dies after its first version, and a full stop for something else follows. `--no-trip` has no machine hold either.
- **Seen:** `stops` lists nothing, and the new gateway is handed `drive`. The same file without the flag gives the default stop. So does a full stop that makes a new shard, or adds to a stopped set.
- **Cause:** `Version::at_full_stop_after` gives a version with no `growth` to build, so only the old path of an offline edit runs, which asks the set. The flag also skips the check that the last addition has finished.
- **Likely fix:** Default-stop or hold every slot that is new to a shard that has run. Or refuse additions with the flag.
- **Before the flag:** An offline edit did the same (`--edit`, 1 of 1).
- **Runs:** 3 of 3, `--unfinished` 2 of 2, `--no-trip` 1 of 1. Controls: 0 of 2.

Test: `testing/bugs/run.py dock-2` is expected to fail.

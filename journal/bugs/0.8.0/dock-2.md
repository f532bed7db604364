# dock-2: a machine that `apply --full-stop` adds does not start stopped, and drives with no resume

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

- **Kind:** a machine moves that nobody has resumed.
- **Takes:** No fault. A file with a new machine on an existing shard, `--full-stop`, the restart and `release restart`. Its sets are not stopped. With `--unfinished`, a plain `apply` adds it and dies after its first version, and a full stop for something else follows. `--no-trip` has no machine hold either.
- **Seen:** `stops` lists nothing, and the new gateway is handed `drive`. The same file without the flag gives the default stop. So does a full stop that adds to a stopped set. One that makes a new shard [does not](winch-5.md).
- **Cause:** `Version::at_full_stop_after` gives a version with no `growth` to build, so only the old path of an offline edit runs, which asks the set. The flag also skips the check that the last addition has finished.
- **Before the flag:** An offline edit did the same (`--edit`, 1 of 1).
- **Runs:** 3 of 3, `--unfinished` 2 of 2, `--no-trip` 1 of 1. Controls: 0 of 2.

Fix: `--full-stop` refuses a new machine on an existing shard, and refuses while an addition is unfinished. The refusals alone left a gap: a full stop within 1.5 s of an addition's second version still let the machine drive (`--unstarted`, 1 of 1). So the command also waits until each added machine is in its shard's log. A default stop for every new slot would change the shards' start, and was not built.

Cost: such a change takes two commands. A full stop needs a leader in each shard that `apply` has given machines since the last one.

Seen on the way: a running client did not follow a full stop that put a machine, which `apply` had just added, in a set. Its stops were `Unconfirmed`. The manual says to restart clients.

Test: `testing/bugs/run.py dock-2`. Three tests had added machines to existing shards by a full stop. One has been [changed again](winch-5.md). `a_shared_rule_does_not_forget_when_actors_are_added` expects the refusal, and then uses a plain `apply`, as does `append` in `fuzz/procedures.py`.

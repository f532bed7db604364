# upkeep-8: `inspect` called a closed interlock open

Status: fixed

Found by an outside test of upgrades and upkeep (a model).

| How it showed | Cause | Fix |
|---|---|---|
| An interlock in doubt "lets enter pass now" | Only cells were read | A rule says what all its messages wait for: a release, a shard that its keeper has not heard, or its own start |
| An interlock that still held an actor outside its new scope was not listed | `inspect` put file and pages together in a way of its own | It uses the leader's `Rules::in_shard`, for waiting messages too |
| A stopped spawned actor had no `STOPPED` | The stop was not kept, lest it outlive the actor | It is kept, and dropped when the actor retires |
| The exit code was 0 with a keeper silent | Only the actor's own leader counted | Keepers count too |

**Test.** `testing/bugs/turns/inspect-tells-what-holds.py`, on real processes.

Cost: a stopped spawned actor keeps one record in its shard's state.

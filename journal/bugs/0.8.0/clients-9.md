# clients-9: with two nodes of three down, `send` holds a stop for half a second, and says that it braked in time

Status: fixed

An outside test (a model) found it in 0.8.0. With two of a shard's three nodes down, `send --within 20ms --braked` tripped the gateway after 525 to 640 ms, and printed no `late_ms`, in 3 of 3 runs.

**Cause.** `send` shortened its wait for a quorum only if it had reached no replica at all. `late_ms` looked only at turns.

**Fix.** One replica that can pass on the trip shortens the wait too, to about 50 ms. With `--braked`, a stop with no turn is late if word of its last brake was.

**Cost.** None.

**Test.** `testing/bugs/run.py clients-9`.

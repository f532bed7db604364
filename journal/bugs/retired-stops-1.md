# retired-stops-1: `tidegate stops` kept listing a machine that had retired

Status: fixed

Found by [following the manual](../manual-reader.md). A machine was stopped, parked, and retired by `apply`. `stops` still listed it, and its resume was refused. Later stops from the same key joined its line, and showed its older time. The page reads the same list. No machine was held or freed wrongly.

Cause: a shard's history keeps each actor's first stop since its last resume. Retiring drops that only for a spawned actor, and the reader did not ask whether the actor lives.

Fix: `Inspector::actor_stops`, which serves every inquiry about stops, lists only living actors. The page also leaves out the stops that it had read before their machine retired. Dropping the record on retiring was the other choice. That would change what replicas compute from the log, and would not mend states that have the record already. So it stays, one for each retired machine and kind of resume.

The other readers: `actors` and `inspect` already left retired actors out, and `status` and the metrics leave out their own endpoints. By reading, an endpoint that a retired actor shared with others still says whether it has taken that actor's last stop. That is left, since it is true of a gateway that is in service.

Tests: `growing::listing::a_stopped_machine_is_listed_until_it_retires` in `crates/tidegate/tests/turns`, which fails without the fix, and `a_stop_that_was_read_earlier_is_not_shown_once_its_machine_has_retired` in `crates/tidegate/src/observe/live/equipment/tests.rs`.

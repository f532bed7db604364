# latch-3: a keyed stop at which the handler failed closed the default's key

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. No release has it. The stopped zone stayed open.

**Cause.** The replay had the default's fields and the sender's name, so rules took it for a stop of another key.

**Fix.** The row keeps the stop's own fields, and the turn is a true default stop, which closes every key.

**Cost.** Where a field pairs stops, the default stop needs its own resume as well.

**Test.** `a_stop_at_which_the_handler_fails_stands_under_its_own_fields`, in `turns/stopped_sets.rs`.

# record-1: a joiner's default stop was missing from `history` and `inspect`

Status: fixed

Found by an independent check of clients' records (a model). The joiner was stopped, and had no `STOPPED` line. Script: `testing/bugs/record/joiner_stop_unrecorded.py`.

Cause: the recorder left out an alarm that is from no actor.

Fix: it is recorded, as `default stop of a stopped set`, and so are its failed tries.

Test: `stopped_sets::a_joiners_default_stop_is_on_record` in `crates/tidegate/tests/turns`.

Cost: none.

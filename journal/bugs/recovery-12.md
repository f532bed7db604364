# recovery-12: a gap in the history had an earlier event's id

Status: fixed

Found by an independent test of recovery (a model). A reader that is keyed by id dropped the only word of a loss. See `testing/bugs/recovery/gap-repeats-an-id.py`.

Cause: a `rewritten` gap took the place of the last record that was kept, as its id.

Fix: its id also names the place that the reader had, after a `~`. `Cursor::pass` ignores that part.

Test: `a_gap_after_a_restore_has_an_id_of_its_own_and_the_place_of_the_last_event_kept`.

Cost: none.

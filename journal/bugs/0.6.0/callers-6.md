# callers-6: a restarted follower of one actor wrote a gap that it never had

Status: fixed

Found by an outside test of clients and connectors (a model).

Cause: the command saved its cursor only after an event, and the file's last id then moved it back. The shard also called any dropped record a gap, whoever's it was, which a program that stores its cursor with each event met too.

Fix: the cursor is saved at the start and whenever it moves, and the file moves it back only after a restore. A replica also remembers the number of each actor's latest dropped record, and gives no gap to a reader of an actor that has lost none. It keeps that in memory, since replicas that replay from different snapshots would disagree on a table. Without that knowledge or a saved cursor it still tells of a gap, since records may be lost.

Two leads were mended by reading, and have no test. A follower that was killed before saving its cursor repeated events if its file was then rotated. And a link never forgot a refusal, so a follower could exit in a later outage.

Tests: `history::a_reader_of_one_actor_has_a_gap_only_if_that_actor_has_lost_a_record` in `crates/sim/tests/contract`, and `test_a_follower_saves_its_place_past_what_its_filter_leaves_out` in `python/tests/test_history.py`.

Runs: both fail without the fix. The outside script passes on real processes.

Cost: up to four writes of the cursor a second, and each dropped record is decoded once.

# latch-9: another zone's resume to the actor alone voids a late stop, and the machine moves

Status: fixed

Found before the release of 0.9.0, in a review of the fix of [latch-4](latch-4.md). 0.8.0 lost every late stop.

- **Kind:** a machine moves
- **Takes:** A latch with a flag for each zone, and no pairing. Zone a's stop is half a second late. Meanwhile zone b's resume is sent to the actor alone.
- **Seen:** Zone a's stop never has a turn, and the machine drives. Delivered on time, that stop holds it.
- **Cause (read):** `has_ended_it` in `leader/stops/table.rs` tells an unpaired stop and resume apart only by their sets. Their fields mean nothing to it.
- **Same mistake elsewhere:** A stop and a resume of different zones that go to one set, or a stop to the actor alone and any set's resume.
- **Runs:** 1 of 1. Control: 0 of 1.
- **Fix:** A resume voids a late stop only if one of the two has all the other's fields, with the same values ([late stops](../../late-stops.md)).
- **Cost:** Where they differ in fields that the handler ignores, the late stop stops the machine again, and needs another resume.

Tests: `a_resume_with_other_fields_voids_no_late_stop` in `turns/carried_stops.rs`, and `testing/bugs/run.py latch-9`.

# latch-9: another zone's resume to the actor alone voids a late stop, and the machine moves

Status: open

Found before the release of 0.9.0, in a review of the fix of [latch-4](latch-4.md). 0.8.0 lost every late stop. No fix has been tried.

- **Kind:** a machine moves
- **Takes:** A latch with a flag for each zone, and no pairing. Zone a's stop is half a second late. Meanwhile zone b's resume is sent to the actor alone.
- **Seen:** Zone a's stop never has a turn, and the machine drives. Delivered on time, that stop holds it.
- **Cause (read):** `has_ended_it` in `leader/sets/holders.rs` tells an unpaired stop and resume apart only by their sets. Their fields mean nothing to it.
- **Same mistake elsewhere:** By reading, a stop and a resume of different zones that go to one set, or a stop to the actor alone and any set's resume.
- **What to do:** Broadcast each zone's stops and resumes to its own set.
- **Runs:** 1 of 1. Control: 0 of 1.

Test: `testing/bugs/run.py latch-9` is expected to fail.

# latch-7: after the upgrade from 0.8.0, a watchdog's stop needs an operator's resume

Status: open

Found before the release of 0.9.0 by an outside test (a model). No fix has been tried.

- **Kind:** a machine stays stopped, and wrong answer
- **Takes:** A stop from a key that cannot resume stands during the upgrade. Anyone's resume should end it.
- **Seen:** A button's resume is `Delivered`, and the machine does not drive. `stops` asks for a resume of the watchdog or an operator.
- **Cause:** The upgrade writes `Stopper::Key` for every key, as if it could resume.
- **What to do:** Resume the machine with an operator's key.
- **Runs:** 3 of 3, and 1 of 1 on the test's stored data. The control passes.

Test: `testing/bugs/run.py latch-7` is expected to fail.

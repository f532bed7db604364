# checks-1: the checkers excuse too much

Status: open

Found by a reading of the project's history (a model), and not by a run.

- Any stall in a zone, however short, excuses an accepted miss, and the product's own load causes such stalls. One run excused 260,558 misses.
- Any fault excuses a whole zone for a second, and a brake may be 500 ms late.
- The audit's `--orderly`, which is known to fail, is not in CI.
- Some tests are looser than their names, or depend on a fast machine.

Only the audit's false verdict has been fixed: it did not wait for its visitor, and failed about one run in 75. Nothing else has been tried.

It has no test yet. One would plant a late brake and an accepted miss beside a short stall, and expect both to be caught.

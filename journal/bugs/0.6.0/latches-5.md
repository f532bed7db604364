# latches-5: `watch` left in good order at a signal though its reader had crashed

Status: fixed

Found by an outside test of the fix for [callers-1](callers-1.md) (a model).

Cause: only a failed print showed that the reader had gone.

Fix: at a signal it polls its output for an error or a hang-up.

Test: `test_so_it_does_if_a_signal_comes_before_its_next_line` in `python/tests/test_leaving.py`.

Runs: the outside script, which failed 3 times of 3, passes.

Cost: SIGTERM to a whole pipeline costs a resume if the reader ends first. Ctrl-C did too, until [halts-7](halts-7.md).

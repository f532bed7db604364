# halts-7: Ctrl-C on `watch | reader` usually cost a resume

Status: fixed

Found by an outside test of the fix for [latches-5](latches-5.md) (a model), which had caused it, in 42 of 60 pipelines.

Cause: the reader died of the same signal before `watch` looked whether it was there.

Fix: the main thread waits for the reader's end, and records whether SIGINT had come by then. Linux gives that thread the signal, so its handler runs before the wait returns. A time limit in place of the order would have failed on a busy machine.

SIGTERM with the reader gone still counts as a crash, in either order. It is what clears up after a reader's crash, and may follow before the main thread has run.

Test: `test_ctrl_c_on_a_pipeline_costs_a_resume_only_if_the_reader_died_first` in `python/tests/test_leaving.py`. It fails without the fix.

Runs: the outside script passed twice (40 pipelines), and its control too.

Cost: one more thread.

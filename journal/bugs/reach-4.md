# reach-4: Python's groups and questions held the interpreter's lock while they were checked and copied

Status: fixed

It was a lead, which a test then showed. Cause: only `send` and `broadcast` let go of it for a long text.

Fix: `send_atomic`, `send_ordered` and `ask` do too.

Test, for groups: `test_other_threads_run_while_a_large_group_is_sent`.

Cost: none.

# cleat-1: `subscribe --latest --no-follow` moves its cursor past a record that it leaves out

Status: fixed

An outside test (a model) found it in 3 of 3 runs, before 0.9.0 was released. A display polled with a cursor. An actor of a poll's first page published during that poll, and no later poll gave its record.

**Cause.** The fix of [ledger-6](ledger-6.md) left out a record that replaced one which the reader had had, and let the cursor pass it.

**Fix.** What follows the call is held back until the last page has come, with only the newest of each actor and topic. All of it is given up to the last record that the reader needs, and the cursor ends there. To keep the cursor at the call instead would repeat records, and `--append` goes on from its last line anyway.

**Cost.** Such a reader holds a record for each actor and topic that has changed since its call. It can get two records of one of them.

**Test.** `history::overrun::tests::a_cursor_passes_no_record_that_has_not_been_given_or_replaced`, and `testing/bugs/run.py cleat-1`.

# ledger-6: `subscribe --latest --no-follow` still never ends beside a busy topic

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** hang and wrong answer
- **Takes:** 2,000 actors publish a position of 1 KB about every 2 s. The reader needs 2 ms a record.
- **Seen:** 8,001 records for 2,000 actors after 17 to 20 s, and it still ran. With the topic quiet it gives 2,000 and ends.
- **Cause:** `outlasts_call` is true for every item under `latest_only`, and each page goes up to the present end. So actors that were given already come again, and `has_more` stays true.
- **Same mistake elsewhere:** None known.
- **Likely fix:** Without follow, remember the (actor, topic) pairs that were given. Leave their later records out, and end at the first page past `at_call` that has no new pair.
- **Runs:** 2 of 2. Control: 0 of 1. 0.8.0: 1 of 1.

Test: `testing/bugs/run.py ledger-6` is expected to fail.

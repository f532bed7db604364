# jobs-4: a feed that asked its open questions again got a few answers, and then none

Status: fixed

An outside test found it. Rounds of 1,000 repeats with 2 s each got 27, 201, 0 and 0 answers, on an idle cluster.

**Cause.** Each repeat opened an inquiry that outlived it. A shard's inquiries went one at a time, one in each tick, so new ones queued behind dead ones.

**Fix.** A [fetcher](../../send-ids.md#answers) asks for up to 128 answers at once, with no wait for a tick, and only for questions that are still open. It waits behind no other inquiry, in the client or in the replica.

**Cost.** A replica may hold 16 more replies, each of 128 KiB or of one larger answer.

**Test.** `send_ids::every_delivered_question_gets_its_first_answer_for_any_size_cut_or_number`.

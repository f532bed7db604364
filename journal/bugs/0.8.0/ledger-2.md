# ledger-2: messages behind a waiting repeat were accepted, and missed on an idle cluster

Status: fixed

Found by an outside test (a model) of the fix of [mill-1](mill-1.md), in 3 of 3 runs. No release had it. A feed restarted, repeated a job that waited for its release time, and sent three messages with 500 ms. The second and third were accepted, and expired.

Cause: admission looked for the repeat's placeholder only at the end of the sender's queue. One message hid it from the next.

Fix: a queue keeps the latest deadline of its placeholders, and admission holds each message against that.

Options: a walk along the queue is exact, but costs a restarted feed with a backlog of n repeats n² steps. The kept deadline is one step. It lasts until the queue is empty, so while another repeat waits on the shard, a message behind one that has ended may still go unaccepted.

Test: `no_message_behind_a_repeat_is_accepted_for_a_deadline_before_the_firsts` in `crates/sim/tests/contract/send_ids.rs`.

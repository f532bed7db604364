# strain-7: replies that a client does not read make stops fail

Status: open

Found by an outside test under stress (a model), on real processes. Four cranes replied 40,000 times a second to a client that read nothing. Once the first replies expired, 3% to 5% of stops failed and thousands of accepted messages missed.

Cause, in part: whenever one send of a stream is overdue, the leader walks all its open sends. That took a fifth of the node's time, and the rest was not traced. No fix was tried.

Test, expected to fail: `open::steps::an_unread_reply_expires_without_a_look_at_all_the_others` in `crates/sim/tests/contract`. One step looks at all 50,000.

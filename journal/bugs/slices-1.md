# slices-1: control messages are refused behind their sender's bulk, while its bulk is accepted

Status: open

Found by an independent test of the fixes to backlogs (a model), on an idle cluster. While 3,000 small bulk messages waited, 10 of 10 control messages with 20 s were `Refused(Overloaded)`, and 10 of 10 bulk messages sent between them were delivered. With 1,800 waiting, none was refused. Low priority should be refused first.

Cause: the fix of overload-1 bounds the messages that one may lend its deadline to, and refuses by that count alone (`leader/schedule/placing.rs`). It heeds neither priority nor slack.

No fix has been tried yet. The fix of overload-1 stays, since that bug took down every shard of three nodes, and this one is an explicit refusal.

Test, expected to fail: `testing/bugs/slices/control-refused-before-bulk.py`.

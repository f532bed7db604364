# slices-1: control messages are refused behind their sender's bulk, while its bulk is accepted

Status: fixed

Found by an independent test of the fixes to backlogs (a model), on an idle cluster. While 3,000 small bulk messages waited, 10 of 10 control messages with 20 s were `Refused(Overloaded)`, and 10 of 10 bulk messages sent between them were delivered. With 1,800 waiting, none was refused. Low priority should be refused first.

Cause: the fix of overload-1 bounds the messages that one may lend its deadline to, and refuses by that count alone (`leader/schedule/placing.rs`). It heeds neither priority nor slack.

Now a control or normal message that would lend to over 2,048 does so in slices, while its stream waits (`Loan` in `leader/schedule/lending.rs`). The whole is counted and tested first, so that a hopeless message moves nothing. The rest is tested again before each slice, since others are accepted in between. A new leader that inherits such a message lends in slices too. Bulk is still refused, so the lowest priority goes first.

Still refused there: a member of a group, whose booking would move the whole backlog a second time.

The tests are `step_work::a_control_message_takes_its_senders_bulk_along` and the two after it. The script is `testing/bugs/slices/control-refused-before-bulk.py`.

It costs the later messages of that stream a wait of one step for each 2,048.

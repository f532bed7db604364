# overload-5: one actor's crashing message got its neighbours' sound ones failed

Status: fixed

**Found by** an independent test of overload (a model).

**How it showed.** 180 of 240 sound messages from a second actor on the same node were failed unrun, as if it had crashed handlers.

**Cause.** The pause after repeated crashes went by the sending shard or client.

**Fix.** It goes by the sender. Only once more than eight senders of one shard or client have crashed that handler are all of them paused, with a reason that says so.

**Test.** `a_senders_messages_are_paused_for_its_own_crashes_or_for_those_of_many_beside_it` in `crates/proto/src/leader/execute/crashes.rs`.

**Cost.** One shard or client can cost a node about nine times as many halted threads before it is paused whole.

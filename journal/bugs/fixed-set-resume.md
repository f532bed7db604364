# fixed-set-resume: a holder's resume of one set ended its stop of another, if either was fixed

Status: fixed

Found by reading for the rest of [joiner-resumed-by-other-set](joiner-resumed-by-other-set.md)'s kind, and shown in the simulator with no fault. The rules pair stops by sender or by a field. A machine is in a fixed set and in a dynamic one. A button stopped one of them and resumed the other, and the machine drove. The swarm of buttons had drawn only dynamic sets. With a fixed yard it failed 17 of seeds 0 to 39.

Cause: a broadcast to a fixed set travelled as a plain message to each member. Its shard could not tell it from a stop or resume of that actor alone.

| Option | Verdict |
|---|---|
| Only the resume of a dynamic set ends its stop | A machine that has missed that resume could no longer be freed by itself. It does nothing for the fixed set's stop. |
| `check` refuses such overlaps | It cannot know whether one holder uses both sets, and files of 0.7.0 would be refused. |
| A field for the set in every message | All messages grow in memory for the sake of a few. |
| Wrap only safety broadcasts | A `deadline` rule can raise any message to safety, and the sender does not know the rules. |
| Wrap each broadcast that is small enough to be a stop, as a dynamic set's are | Chosen. Every path of a stop already reads that wrapper. |

Fix: the wrapper names the set, under a kind of its own, so no membership is checked and trips and keys act as before. Where rules pair that kind, the actor's stop keeps its set, and awaits that set's resume or one to the actor alone. It no longer does once an edit has taken the actor out. A machine that an edit adds gets its stops in the set's name.

Cost: 8 bytes in each letter, which up to 16 letters of a frame share, and a copy of the payload for each member. That was not measured. A holder that stops the whole terminal can no longer resume it zone by zone.

Two more paths dropped a fixed set's name: a rule's alarm to the set, and an actor's stop that is raised again after a loss of turns. Both now keep it where rules pair that kind. `buttons::nor_one_that_a_rules_alarm_has_sent_to_a_set` shows the first. The second has no test. A second reading found that the first form of this fix dropped such an alarm at a shard that did not know the set. Any stop is now taken there, and a resume still is not. That has no test either.

Tests, in `crates/tidegate/tests/turns`: `buttons::the_resume_of_one_set_ends_no_stop_of_another_even_if_one_is_fixed`, the one after it, and `buttons::swarm::nor_where_a_fixed_set_overlaps_one_that_changes`. All three fail without the fix.

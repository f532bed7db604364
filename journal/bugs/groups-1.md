# groups-1: one stall while a client connected refused a group with a second to spare

Status: fixed

Found by the project's CI, once, on a busy machine. In `client::so_does_a_client_whose_thread_has_panicked`, a group of two tiny messages with a window from 5 s to 6 s was refused by an idle cluster as `DeadlineTooShort { shortest: 7.340032s }`. The simulator gives that very figure if the client stalls for 700 ms while it connects.

Cause: the link's only clock sample spanned the stall, so the members' age was in doubt by 700 ms. A message keeps the doubt with which it is admitted, although the next exchange would have removed it. A booking allows for twice that doubt, since its shards may be out in opposite directions. The decider blamed the deadline, and rounded the sum up. A plain held message is refused too if the stall is longer than its window.

Fix: a leader asks for a frame again if its doubt is over 50 ms and may cost one of its messages the window, provided that all of them can wait (`Intake::turn_back_if_vague`). The question and its answer are fresh samples. It gives up after four times the doubt, since a link may really be that slow. Stops are never turned back. A group that is then refused for the doubt is told `ClockTooUncertain`.

That left stalls of 1.2 s, for two reasons. The leader took its own link's doubt as the sign of a poor sample, but a frame that a follower passes on has the doubt of the follower's link. And after a longer stall the doubt made a message seem to have no time to be asked for again.

Now a client's frame, or one that was passed on, is judged by its own doubt. A held message that would be refused as it stands is asked for again however little time it seems to have, for about one more round trip of a link that really is so slow. A message that cannot wait keeps only those ahead of it in its frame from being asked for again.

Tests: `poor_samples`, in the simulator, with stalls of 0.7, 1.2, 2 and 4 s.

Cost: such a frame, and those behind it in its stream, wait for one more round trip. On a link that really takes over 50 ms they wait for about four, once for each stream. A held message is still judged on the poor sample if one that cannot wait follows it in its frame.

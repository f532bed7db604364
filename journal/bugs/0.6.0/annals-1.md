# annals-1: after a power cut, a heartbeat ended its sender's declared stop

Status: fixed

Found by an outside check of clients' records (a model), on real processes, in 4 of 4 runs. An accepted stop with an ordinary handler waited for its release while all nodes lost their power. Its sender ran on, and sent safety heartbeats to the same actor. The stop was `Missed(TimeLost)`, and the machine drove on.

Cause: messages that wait for word of their age are off the schedule. A safety message of their sender ended them there, with no exception for declared stops.

Fix: such a stop stays, and runs once its sender has answered. A resume that would pass it after its release is `Missed(Superseded)`, as on the schedule.

The sender's other messages to that actor still end, even if the safety message then turns out to have expired. They are reported, and nothing moves.

Tests: the two in `standing_stops::ordinary` of `crates/tidegate/tests/turns` whose names end in `waited_through_a_power_cut`. Both fail without the fix.

Cost: a resume can be superseded by a stop that then proves to have expired.

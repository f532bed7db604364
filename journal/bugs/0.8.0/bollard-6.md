# bollard-6: a sender's earlier safety message ran after its late stop, and the stopped machine drove

Status: fixed

An outside test (a model) found it on real processes, in 0.8.0 too. It is a second case of [late-3](late-3.md). A client that reached only a cut-off replica sent a safety message that moves the machine, and then a stop. The stop had its replay. When the cut healed, the earlier message ran.

**Cause.** A late stop's fence left out the safety streams. A stop in time has its place there, but a replay passes it.

**Fix.** The fence holds for them too, but not for stops. In the stop's own stream it also goes by numbers, so a message that follows closely passes.

**Cost.** A safety message that the rules do not know as a stop is superseded by its sender's later late stop.

**Test.** `carried_stops::a_late_stop_supersedes_its_senders_earlier_safety_message_and_no_later_one`.

The find's script and its control then passed once each on real processes.

# signs-2: one failed stop to 8 machines was shown as "112 or more"

Status: fixed

Found by a test of 0.7.0's live page (a model). Two of three nodes were killed, and one stop was broadcast. Traced with three machines: the count came only once the nodes were back, and was 27 after 8 s.

Cause: each gateway asked for a default stop every second. Those expired on the way, so the next leader learnt only that safety messages had never arrived, and could not see whose they were. In a flood, default stops were also counted together with other failures.

Fix: a safety message from an attached gateway that never arrived counts as a default stop. Were it a stop of the gateway's own program, its client raises `stop_failed`, as for any stop that it leaves unconfirmed. The sender could have listed its default stops in each frame instead, but that is a field on the path of every message, for one count.

Test: `default_stops_that_never_arrived_are_no_failed_stops`.

Cost: none.

# saturated-1: a stop that begins inside a node waits 100 ms behind a hung handler

Status: fixed

**Found by** a reading of the code, and not reproduced.

**Cause.** On a [saturated host](../saturated-hosts.md) the standby looked at an ordinary job only every 100 ms, unless a datagram came on the safety socket. A safety timer or a demand's alarm sends none. So it waited that long behind a handler that hung on the I/O thread, where elsewhere it waits up to 12 ms.

**Fix.** The node says whether such a timer or alarm is due within 100 ms, and `Engine::drive` then arms the quick timer.

**Cost.** A saturated node asks each of its shards before a job, and its standby looks every 2 ms while one is due.

**Test.** `plain::a_node_knows_of_a_safety_timer_from_100_ms_before_it_rings` in `crates/sim/tests/contract`. No test covers a rule's alarm, and it was not tried on a saturated host.

# clients-3: a zone that served alone answered no repeat, and its operator could not park a machine

Status: fixed

An outside test found it. Its first half is [jobs-5](jobs-5.md). With an operator's key, `park` and `unpark` failed with "shard 0 has not confirmed the order".

**Cause.** Both first read the whole fleet, which needs the lease for reading.

**Fix.** They ask only whether their one actor is parked. That inquiry is for operators' keys, and needs no lease, as their orders need none. An order without any read was the other option, but then nothing would confirm it, and `unpark` must quote the parking's mark.

**Cost.** An operator's key that was revoked during the cut can learn there which machines are parked.

**Test.** `send_ids::a_zone_that_is_cut_off_tells_an_operator_of_a_parking_and_nothing_else`.

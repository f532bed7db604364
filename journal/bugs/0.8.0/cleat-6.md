# cleat-6: all three replicas forgot a refused stop once its sender had moved on

Status: fixed

An outside test (a model) found it in 48287d8d on real processes. A stop was refused as overdue, its repeats were lost, and its client sent another safety message and ended. With no gateway attached, 10 and 15 of 20 such stops had no turn.

**Cause.** A witness took a stop for settled if its sender had closed it in the stream and had not repeated it. That was a guess. The witness looks every 5 ms, and the refusal could be gone by then.

**Fix.** The guess is deleted. A stop whose outcome is forgotten counts as settled only if its actor remembers its turn. Otherwise the witness tells the leader, which knows a copy.

**Cost.** A stop that was for no member, and is closed within 5 ms, now costs a word to the leader.

**Test.** `carried_stops::witnesses_keep_a_refused_stop_whose_sender_has_moved_on`, which failed before.

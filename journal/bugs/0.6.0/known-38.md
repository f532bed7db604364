# known-38: idle clients' roll calls of a very wide set may depose live leaders

Status: fixed

**Found by** an outside reading of the manual and the journal (a model). With 60,000 candidates, 300 idle clients gave no takeover on a crowded host, and 571 gave 8, with 461 of 2,000 stops failed.

**Cause.** An owner made each roll anew every 50 ms, by a look at every candidate. Each client got its 7.5 KB four times a second, and went through every candidate too.

**Fix.** An owner makes a roll once in a term, from the first members and the enrolments, and then amends it. A call names the digest of the client's roll, and the answer has no bits if that still holds. A client keeps only those who are listed.

**Cost.** Eight bytes in each call and answer. A broadcast without a good roll lists the candidates when it is sent.

**Test.** `largest::a_client_s_calls_for_the_roll_of_the_widest_set_are_cheap` in `crates/sim/tests/contract`, and `testing/bugs/run.py known-38`.

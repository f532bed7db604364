# clients-5: a file of questions that was sent again lost most of its answers

Status: fixed

An outside test found it. Of 100 questions with ids, about 77 had no answer the second time, and 99 behind one slow line.

**Cause.** A question fetched its kept answer only while its future was polled, and `send` polls them in turn. Each also slept 100 ms first, since it compared the turn's age with the time of the poll.

**Fix.** The client's I/O thread starts the fetch when the report comes. That serves every program that awaits its questions in turn, so `send` is unchanged.

**Cost.** None is known.

**Test.** `many_repeats_get_their_answers_although_nobody_polls_them_until_their_deadlines`, among the commands' tests.

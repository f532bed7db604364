# jobs-3: the answer of a large turn was thrown away

Status: fixed

An outside test found it. A question with an id had a turn that published 1 MB, and 30 ms for its answer. The turn counted, and no repeat ever got the answer.

**Cause.** A job refuses the sends that would expire while their turn is logged, and drops their payloads. The answer was kept from the sends that were left.

**Fix.** The answer to a question with an id is never refused in the job. It is kept, and its first copy misses its deadline as any late reply does.

**Cost.** That copy is logged although it will be late.

**Test.** `send_ids::an_answer_is_kept_although_its_turn_takes_longer_to_log_than_the_answer_has`.

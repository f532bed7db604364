# jobs-5: a zone that was cut off answered no repeat, so the question ran twice

Status: fixed

An outside test found it. After 10 s of a cut, each repeat ended with "no answer came by the deadline". Once the id had expired, the next one had a second turn.

**Cause.** A node without the lease for reading dropped every inquiry, and a kept answer is fetched by one.

**Fix.** Kept answers need no lease, as the question and its first answer need none.

**Cost.** A key that was revoked during the cut can fetch the answers to questions of its own name there. It could also ask them anew.

**Test.** `send_ids::every_delivered_question_gets_its_first_answer_for_any_size_cut_or_number`.

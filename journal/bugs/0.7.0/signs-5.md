# signs-5: the demo's report said that all was on time while its page was red

Status: fixed

Seen once in a test of 0.7.0's page (a model), with four failed "stops or resumes". It came again in one of the first three demos that ran beside a compiler: the nodes counted 46 failures and a client told of one, while all 96 stops were braked and confirmed in time.

Cause: the page counts stops and resumes, and the report spoke only of stops. A client tells only of its own failed safety messages, and after the warm-up no stop had failed, so in that run resumes had. The cause of the first sighting is not known.

Fix: the verdict counts resumes that were not confirmed in time, and is then not green. The manual names the differences that remain: the page counts by recipient, goes by the nodes' view, and includes the warm-up.

Test: `a_report_tells_of_resumes_that_failed_though_every_stop_was_on_time`.

Cost: none.

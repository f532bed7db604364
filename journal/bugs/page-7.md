# page-7: a report's table of faults misled where they overlapped

Status: fixed

Found by an independent test of the live page and the reports (a model). Stops were counted twice, and a harmless clock step was charged with a partition's. See `testing/bugs/page/overlapping-faults.toml`.

Cause: a stop was counted under the first fault that answered for it, and under each if it had not braked.

Fix: each is charged once, to the latest such fault that struck a zone in which it failed. A first version passed over a fault that had just ended, and so charged the clock step with a stop that failed while the killed nodes recovered.

Test: `reports::each_failed_stop_is_charged_once_and_not_to_a_harmless_fault`.

Cost: none.

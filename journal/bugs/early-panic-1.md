# early-panic-1: a gateway that fails at its first signal can pass for one that left

Status: fixed

`a_gateway_that_panics_costs_a_resume_even_if_its_own_client_attaches_again` failed once in nine runs on a crowded host: the crane was not stopped.

A Rust gateway may ask for signals without waiting for `attached`. Its first `GoSafe` is ready as soon as the shard's welcome has been handled, and the client notes that it is attached a moment later. A signal that was taken in between did not count as having heard anything, so the drop was taken for a request that is given up, and the machine needed no resume.

Any signal now counts. The test's gateway now spins, which made it fail 11 of 40 runs without the fix, and none of 40 with it.

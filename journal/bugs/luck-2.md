# luck-2: tests and checks that could fail with nothing wrong

Status: fixed

Found by running every test that uses real time again and again (a model): beside compilers, on two cores, and with all its processes frozen now and then for up to 2 s. [luck-1](luck-1.md) is the one cause that lay in the product.

| What failed | Cause | Fix |
|---|---|---|
| The drills with gateways, as `lost_brake`, and one with faults, as `late_report` | A killed process had a fixed time to come back. Nobody noted its stalls until its program was loaded, and a stall in that time did not extend it. | The time from when a process was due to start until it runs is a stall. Stalls extend the time to come back. See `a_gateway_has_as_much_longer_to_come_back_as_it_was_stalled_meanwhile`. |
| The tests of `crates/node/src/scales.rs` | They measure the whole process. A lock kept them apart, but what one had freed was still there for the next to use or lose. | Each runs in a process of its own. |
| `send_prints_every_reply_that_counts_as_delivered` | It sent 1,000 messages at normal priority, which a host with no spare core rightly refuses. | They have control priority. |
| `testing/bugs/run.py --open`, by reading | It failed if no open bug showed, or none was left, and had no limit on its whole time. | It fails only if the README lists other bugs, and ends after 20 minutes. |

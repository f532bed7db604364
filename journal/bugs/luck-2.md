# luck-2: tests and checks that could fail with nothing wrong

Status: fixed

Found by running every test that uses real time again and again (a model): beside compilers, on two cores, and with all its processes frozen now and then for up to 2 s. [luck-1](luck-1.md) is the one cause that lay in the product.

| What failed | Cause | Fix |
|---|---|---|
| The drills with gateways, as `lost_brake`, and one with faults, as `late_report` | A killed process had a fixed time to come back. Nobody noted its stalls until its program was loaded, and a stall in that time did not extend it. | The time from when a process was due to start until it runs is a stall. Stalls extend the time to come back. See `a_gateway_has_as_much_longer_to_come_back_as_it_was_stalled_meanwhile`. |
| The tests of `crates/node/src/scales.rs` | They measure the whole process. A lock kept them apart, but what one had freed was still there for the next to use or lose. | Each runs in a process of its own. |
| `send_prints_every_reply_that_counts_as_delivered` | It sent 1,000 messages at normal priority, which a host with no spare core rightly refuses. | They have control priority. |
| `nodes_go_by_host_names_and_clients_by_a_few_addresses` | The same, while its 3,000 actors started. | The same. |
| `messages_arrive_in_order_and_survive_a_node`, once | Probably that it stopped a node before another had joined. It was not traced. | The tests of clients wait until every replica runs. |
| `inspect_shows_all_that_a_shard_has_of_an_actor` | A node that was sent SIGSTOP could still answer. | It waits until all threads have stopped. |
| `a_stop_from_the_command_line_does_not_wait_for_a_dead_node` | Its 500 ms took in the loading of the program. | They begin when it reads its key. |
| `a_service_manager_hears_of_readiness_only_once_the_node_can_serve` | A slow node had not located its shards by its first status. A pause also interrupted the test's read. | It reads on, and no status may say "ready". |
| All that use a disk, for six minutes | A node writes 100 MB as it starts. Several runs at once brought the disk to a standstill. | The tests of clients and most of those of commands keep their data in memory, if 32 GB are free there. |
| `testing/bugs/run.py --open`, by reading | It failed if no open bug showed, or none was left, and had no limit on its whole time. | It fails only if the README lists other bugs, and ends after 20 minutes. |

## Runs

Failed runs, of all runs. The machine was less busy for the last (a load of about 70, against over 100), and their temporary files were all in memory. So the columns overstate what the fixes did.

| Tests | Before | After the last fix |
|---|---|---|
| `api`, whole or its tests on real nodes | 13 of 16 | 0 of 19 |
| `commands` | 4 of 11 | 0 of 19 |
| `drill` | 4 of 13 | 0 of 12 |
| the unit tests of `crates/node` | 4 of 13 | 0 of 8 |
| `cluster` | 0 of 11 | 0 of 7 |
| the audit's `short` | 0 of 13 | 0 of 9 |
| `.ci/c`, `.ci/pages`, Python's | 0 of 17, 9 and 10 | 0 of 1 each |

Some of the earlier failures came from the freezing itself: two of `commands`, and two of the three tests in one run of `drill`, probably.

Left: a stall of several seconds still fails tests whose deadlines are 3 to 10 s, and a disk that stands still fails those that use one.

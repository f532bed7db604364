# Where the manual contradicted itself, or promised too little

An outside reading of the manual of 0.6.0 (a model) found 19 pairs of statements that disagree, and 12 places that promise less than the project set out to give. A model then read the code and the tests behind each. The named tests were not run for this. Rulings 9 and 11 were tried on three real nodes.

The stronger statement wins unless it cannot hold. Where the code falls short, the promise stays and the shortfall is a bug. The other way, to describe what the code does, would have turned bugs into terms of use.

Paths count from `crates/`. A test with no path is in `sim/tests/contract`.

## Contradictions

| | The question | Ruling | Evidence |
|---|---|---|---|
| 1 | Are the known gaps the only exceptions to the promises? | A promise has no list of exceptions. Gaps are open bugs, like the README's others. | `testing/bugs/run.py --listed` keeps the README's list whole. Nothing did so for the second list. |
| 2 | Do two healthy nodes always serve? | The promise stays, and two bugs break it. | [chores-3](bugs/chores-3.md) needs joint consensus. [admitted-19](bugs/0.6.0/admitted-19.md) shows that its fix would lose a stop. |
| 3 | Is a frozen guest just a pause, and is a restart of its node enough? | Any pause is tolerated, and a clock that stops is [known-8](bugs/0.6.0/known-8.md). The machine must be booted, which the page on security now says too. | A node trusts its clock across a restart if the boot id is the same (`node/src/host.rs`), and a freeze keeps that id. |
| 4 | Does a thread that never rests refuse control? | No. Only a full host does. The guarantees were wrong. | `RESTLESS` in `proto/src/load.rs` reaches `Priority::Normal`. |
| 5 | Does jitter cause refusals? | It must not. That it can is [queues-2](bugs/queues-2.md), and no longer called a limit. | `lasting_wait` in `proto/src/net/link.rs` takes off the largest drop among the last few waits. `jitter_is_not_taken_for_a_narrow_link` tests the promise. |
| 6 | Does a message wait for a change of layout? | Never for the vote. It must wait for a new shared rule to start, or that rule could be broken. Misses in the hand-overs are [steps-1](bugs/0.6.0/steps-1.md). | `layouts::stops_are_on_time_while_a_node_is_added_and_while_no_change_can_be_agreed` |
| 7 | Does a killed `apply` leave two rules files? | No. The nodes take the second step. A killed retirement is [applying-12](bugs/0.6.0/applying-12.md). | `SECOND_STEP_AFTER` in `layout/src/registrar/mod.rs` is 2 s. |
| 8 | Does a new address need a restart? | Only of the node that moves, which must listen there. The manual is right, and the changelog of 0.6.0 said too much. | `a_stopped_node_gets_a_new_address_and_running_processes_follow` in `tidegate/tests/commands/applying.rs` |
| 9 | Is `history` each node's own setting? | No. It is agreed with the rules. The page on history was stale. | With the line added, one restarted node only proposed it. After the second, version 2 was in force and the kind was recorded. |
| 10 | May any key fetch the layout? | Any gets its head and actors. The files need `--read`. | `Rights::Follow` is limited to `Extent::Actors` in `layout/src/registrar/mod.rs`. |
| 11 | Does every new machine with a trip start stopped? | No: only a new member of a changing or stopped set does. The guarantees said more, and are narrowed. Their words cannot hold while 0.6.0's tutorial keeps working, since that drives new cranes with no resume. | After `tidegate init`, `inspect crane/0` shows no stop. `proto/src/leader/stops/additions.rs` frees a new member once no other is stopped. [The design](safe-starts.md#sets) meant only changing sets. |
| 12 | May anything from before a closing open it? | Nothing that was *decided* before it. Its sender's next message was decided after it. `turn_order` is the rule's own choice, and a bounded buffer needs it. | `every_closing_is_protected_unless_its_rule_goes_in_turn_order` and `a_sender_may_close_and_open_without_waiting_but_undoes_nobody_elses_closing` in `tidegate/tests/turns/decided.rs`. [stops-8](bugs/0.6.0/stops-8.md) narrowed where it is implied. |
| 13 | Does a stop wait for another sender's turn? | The promise stays. A stop never waits for a hung turn's end, but **the code falls short** by a few milliseconds if the I/O thread ran that turn. | In `node/src/standby.rs`, `PATIENCE` is 1.5 ms and `PERIOD` 2 ms. `safety::a_stop_does_not_wait_for_a_hung_turn` tests the protocol alone. |
| 14 | Does a takeover keep a stop waiting for all keys? | It must not. That the first after an edit does is [known-40](bugs/0.6.0/known-40.md). | That bug's test. |
| 15 | Is a crashed alarm tried again? | No. Each try could end one more node. It is reported to the actor that raised it, and a safety alarm brakes the machine. | `fail_turn` in `proto/src/leader/owed/mod.rs` calls `on_alarm_failed`, and then gives up on `Again::Never`. A test was found only for a timer. |
| 16 | Does a report that runs late, or fails nine times, break the bound? | No. The bound is on its arrival in the mailbox. No bound can hold for a handler that fails, or for more turns than a worker has time for. | `REPORTS_ONE_IN` in `proto/src/leader/schedule/worker.rs`, and `REPORT_TRIES`. Late arrivals are [overload-4](bugs/overload-4.md). |
| 17 | Can a rule raise a message to safety? | Yes, exactly if its kind has a safety handler. "Ordinary" had two meanings. | `spares_safety` in `rules/src/check.rs`; `a_message_that_a_rule_raises_to_safety_never_runs_after_a_later_stop` in `tidegate/tests/api/order.rs` |
| 18 | How long does SIGTERM take? | At most a second, also in a change of seats. | `HAND_OVER_PATIENCE` in `node/src/engine.rs` ends the wait for `has_handed_over`. |
| 19 | Does `two-zones-equipment` meet its target? | In some runs. The table of targets now names both results. | [drill-4](bugs/drill-4.md) |

## Promises that are weaker than the project's aims

| | The manual allows | Ruling |
|---|---|---|
| 1 | `Unconfirmed`, which can be final | No more can hold. A sender that is cut off hears the same whether its message ran or not, and a shard cannot keep every outcome for ever. `reports::unconfirmed_becomes_final_on_time_behind_a_message_with_a_later_deadline` tests the limit. |
| 2 | Reports after the bound, and none for a retired actor | An actor with no quorum, or in a group's hold, can take no turn that counts, and a retired one has none. [drill-9](bugs/drill-9.md) shows that after a blackout a report is late or false. The rest are bugs: [overload-4](bugs/overload-4.md), [drill-3](bugs/drill-3.md) and [swarm-6](bugs/swarm-6.md). |
| 3 | A handler that runs twice, and an alarm that a new gateway gets again | No more can hold. A process can die between acting and saying so, and its successor must then repeat the work or risk losing it. Only one run counts. |
| 4 | Accepted work that misses, and work that is never called accepted | Misses with no fault are bugs: [drill-6](bugs/drill-6.md) and [known-31](bugs/0.6.0/known-31.md). A rule's wait cannot be reserved, since it ends with a message that may never be sent. A plain message passes the same test of admission, and `Delivered` says more than `Accepted` (`proto/src/leader/execute/plain.rs`). |
| 5 | A higher priority that is refused while a lower runs | The alternative is to displace accepted work, which breaks another promise. `overload::control_that_takes_half_a_worker_is_not_refused_for_a_flood_of_bulk` tests the reserve. Other inversions are bugs, such as [strain-1](bugs/0.6.0/strain-1.md). |
| 6 | A stop that supersedes its sender's earlier messages, and alarms in no order | Send order holds among what is delivered, and the rest is reported (`order::order_holds_for_any_mix_of_deadlines_sizes_and_priorities`). The stop would otherwise wait behind any backlog. An alarm is sent by no turn, so it has no place in a send order. |
| 7 | One machine of a group that moves alone | The turns are whole or nothing, but no protocol gets a command through a cut. Half a group after a restore is [admitted-7](bugs/0.6.0/admitted-7.md). |
| 8 | Rules that start empty or stay old, and stops that a restore forgets | These were bugs: [admitted-2](bugs/0.6.0/admitted-2.md), [applying-15](bugs/0.6.0/applying-15.md), and those under [versions of rules](rule-versions.md). A zone that is cut off still cannot hear of new rules, but `apply` now fails. A `requires` that starts empty permits nothing. |
| 9 | A group's hold that has no bound, and wide groups that are late | A member that has voted cannot end its hold alone without tearing the group. Stops pass it (`safety::a_stop_does_not_wait_for_a_provisional_turn_whose_go_never_follows_the_brake`). That only 51% to 64% of groups of 300 were on time on 200 machines **falls short**, and has not been traced here. |
| 10 | No promise of 20 ms at the peak | It stays a target, since it depends on the hardware. Its misses are bugs: [drill-1](bugs/drill-1.md), [drill-2](bugs/drill-2.md) and [queues-1](bugs/queues-1.md). |
| 11 | Old figures for 1,000 nodes, and a frozen clock | The first is a missing measurement, which needs the machines. The second is [known-8](bugs/0.6.0/known-8.md). |
| 12 | A comparison with RTSynchronizers that was not checked against the papers | The caveat stays. One more search found only abstracts. |

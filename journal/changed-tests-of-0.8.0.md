# The tests that 0.8.0 changed

When a fault test fails, the system is fixed. If the test itself is wrong, it is replaced by one as strict, and someone who did not write
the change checks that. A model that wrote none of these changes did so here, and every verdict is model-labelled. It read the whole
difference from 37a9d457 to 708368bd in tests, test modules, checkers, scripts, scenarios, mutant lists and the simulator, and did not rely on the authors' lists.
A verdict is from reading, unless it names a run. Nine of the 199 listed mutants were run.

No mutant was removed. Mere additions and renames are left out.

## Weaker, and now restored

Each stricter test passes, so none of these hid a bug.

| Test | Change | Verdict | Why, and what was done |
|---|---|---|---|
| `reused_numbers::a_voucher_for_a_reused_number_gets_no_old_receipt` | It accepted a detachment from before its stop. | Weaker | The restart's "go safe" detached the gateway, so the stop and the stalled disks tested nothing. It now uses a shared endpoint, and asserts that the stop itself shows the loss. With [hatches-1](bugs/hatches-1.md) planted again, in the gateway and the leader, this form fails. The restart alone, now a test of its own, still passes then. |
| `restore::a_gateway_that_ran_through_a_restore_is_handed_what_is_reported_delivered` | It copied running disks, and no longer restarted. | Weaker | The old workload was gone. It is back as the next test: reports still match hand-overs, the gateway is detached, and its successor works after the release. |
| `edited::a_permit_that_was_sent_before_a_revocation_is_void_under_any_new_rule` | Any case could give either of two reasons. | Weaker | Only one of its twelve gives `PastUnknown`. Each now has its exact reason. |
| `uncounted::a_later_resume_follows_the_brake_or_is_superseded` | It counted one "go safe", in place of asserting "park" and then "go". | Weaker | The order was lost, so a brake after the move would pass. It asserts the order again, to within 50 µs. |
| The synchronizers' `cast.rs` | Any turn that the runtime calls a replay was exempt from its message's window and outcome. | Weaker | The runtime could excuse any message so. Of messages that were sent, only a broadcast that is no resume is now exempt. |
| The budget of `stop` | Raised from 234,000 instructions to 236,500 | Weaker | The recorded count, 231,737, fits the old budget, which is back. It was not counted again. |
| The ledgers' `unasked_success` | None, but [known-14](bugs/0.6.0/known-14.md) became a limit. | Wider than the limit | It allowed any success after the deadline. It now also demands a try at an `Unconfirmed` of the same send. |

## Unchanged, but no longer testing their bugs

A restart now sends a "go safe", which detaches a gateway that has had lost commands. Two tests accept "braked or detached", so they passed
before their stops were sent. No difference shows that. It came out when a mutant survived, so others may survive too.
Eight more, of restores, sets and gateways, were planted for that reason. Their tests killed each, and pass without them.

| Test | Verdict | What was done |
|---|---|---|
| `named_answers::a_lone_replica_s_warning_counts_...` | Weaker | It uses a shared endpoint, and asserts that nothing has braked or ended before the lone replica is heard. It passes. |
| `named_answers::a_receipt_from_before_a_restore_...` | Weaker, and left so | Its case needs a command in the backup, so the "go safe" always comes first. The mutant `a-receipt-names-no-command` survived it, and now names the new test in `restore`, which kills it. |

## Weaker, and left so

| Test | Change | Verdict | Why |
|---|---|---|---|
| The budget of `peak` | Raised from 42,700 instructions to 44,000 | Weaker | The old one fails: a message costs 5.9% more than in 0.7.0. The budgets' rule allows a raise with [its reason](cost-of-0.8.0.md), but the cost is real, and no trimming was tried. |
| The ledgers' `was_superseded` | Any `Superseded` of a shared permit is allowed beside any edit or `apply`. | Weaker | The manual allows it only if the edit changed that rule's revocations, and the record does not say which edit it was. No move is excused. The reason is also untrue, since nothing was revoked: it should be `PastUnknown`. |
| The ledgers' `gave_way` | A safety turn's send may be superseded by an ordinary turn's stop that ended up to 50 ms earlier. | Weaker, as the manual is | The manual has the case. The 50 ms is the checker's guess at the time to count. It excuses a miss, never a move. |
| The swarm of `buttons` | After a stop that met a lost zone, it resumes each of that zone's machines before it checks that all move. | Weaker for liveness | Deputies trip machines that only may have joined, and the manual says that those need a resume of their own. The swarm resumes members too, so it no longer shows that a set's resume frees them there. Its check that nothing moves is unchanged. |
| Every simulated test | By default an operator ends each restart's hold at once. Real drills with faults, and five fuzzers, have one too. | An operator's step, with a blind spot | These tests cannot see a needless hold. `restarts`, `restart_swarm` and the record check's `stuck` and `needless_hold` look for that. |
| `standstills::so_it_does_on_links_of_one_megabit` | It was ignored and expected to fail on 10,000 seeds. CI now runs 50. | Narrower search | Its bug showed in one seed of 1,000, so 50 would miss it. Two direct cases and a mutant guard the fix. Seeds 1000 to 4999, which had three failures, passed in this review. |
| The record check's upgrade | It begins on 0.7.0, and not on 0.5.0. | Other coverage | Its excuses for the time before an upgrade are gone. Older data is now opened only from the archives, with no load. |

## As strict

| Test | Change | Verdict | Why |
|---|---|---|---|
| `stored`, `applying`, `gateway_swarm`, the rules' swarm, four scripts in `testing/bugs/turns`, the witness and the ledgers | They give the order after a restart, or release what a restore has closed. | As strict | An operator's step. The swarms' operator is also late, which is new. |
| `added_members`, `restores`, `restore`, `going_back`, `holds` | A release names the hold that it ends. | As strict | The same order in its new form |
| Three tests of `holds` | They resume the crane before a clerk drives its belt. | Stricter | One asserts the refusal before that. |
| `going_back::a_gateway_that_has_had_a_lost_command_...`, `a_zone_that_has_had_a_lost_message_...` | The first sends no stop, and the second detaches its gateway. | As strict | Each still has the witness that its name gives, and the same assertions. |
| Two tests of `shared_gate` | Their controls no longer expect a move after a restart. | As strict | The hold forbids that move. The cases with a stop are unchanged, and a control still moves. |
| The simulator's links | A restarted node answers an old session on the safety lane. | As strict | The model was harsher than the real link, which answers on every lane and has a test of that. No bound changed. See [swarm-9](bugs/0.7.0/swarm-9.md). |
| The synchronizers' `zones` | A button's runs share a key. | As strict | Two tests had relied on a stranger's resume, which was the bug. |
| `groups::hold_a_report`, `own_turns`, the drill's actors, the overload rig | They use `held + before_takeover`. | As strict | That is the old `held`, with the same bounds. The record check still subtracts only `held`, which is stricter. |
| `decided::a_revocation_whose_key_is_forgotten_counts_for_every_key` | The reason is exactly `PastUnknown`. | As strict | Still nothing drives. |
| `uncounted-stops.py` | It waits 0.5 s more before it reads the last word. | As strict | A "go safe" now comes first, and the last word must still be the stop's. A late move has longer to show. |
| `crashing`, `api/client`, `client.c`, `test_leaving.py` | Only `leave` ends a gateway in good order. | Test of the new rule | No ending that cost a resume is free unless it calls `leave`. Python keeps 12 shapes, without those that probed hooks which are gone. |
| `test_retracting.py` | Deleted | Test of the new rule | A leave is no longer taken back. `test_a_leave_is_final` asserts that. |
| `own_files::a_second_upgrade_...`, two tests of `old_layouts`, the store's `going_back.rs` | Deleted | Test of the refusal | An upgrade after going back is refused. Three tests assert that, and two of them that no file changes. |
| `guarding::a_stop_button_cannot_resume_...`, `open::trust` on old keys | A key of 0.3.0 is refused. | Test of the refusal | The key that replaces it still stops and cannot resume. `earlier_releases` has real old keys. |
| `own_files::a_node_that_was_retired_while_down_...`, `proposing::a_starting_node_leaves_time_...` | Replaced by tests of read leases | Stricter | A lone node answers no client key, where it only had to wait a second. |
| `applying::a_revocation_that_gets_no_vote_...` | It deletes a vote's note. | As strict | It had its missing vote from a bug that is now fixed. |
| The ledgers' `needless_doubt`, `follows`, `ANY_KEY` and permits at a restore; the witness's `is_planned`, `is_held_after_loss` and `needless_doubt` | New excuses | As strict as the manual | Each is a documented rule. Only a pause that one turn has planned by two timers excuses a move. |
| The ledgers' `killed`, and their wait for rest | A killed client's later sends are excused behind one that is pending. The wait covers timers. | As strict | `send` prints in the order of its input. A longer rest judges more. |
| The ledgers' clients | They skip the line `late_ms`. | As strict | It is a notice beside the outcome. |
| `blame.rs` | A fault is charged with damage that lasts. | As strict | It moves failures between a report's rows. No verdict reads it. |
| `terminal-stop.toml`, `terminal-stop-200.toml` | Both have gateways. The first has load and faults. The second runs longer, and lost its comparison with stops by zone. | Harder | No test asserts on them. Their figures cannot be compared with 0.7.0's. |
| `processors::a_node_that_keeps_losing_its_core_...` | Twelve seeds in place of three | Stricter | It is expected to fail for drill-8. The old seeds are among the twelve, and each run keeps its bounds. Three alone no longer show the bug. But on the twelve, [the misses rose from 10 to 62](bugs/drill-8.md), and that was not traced. |
| `brakes::an_idle_gateway_talks_only_to_its_own_replicas_...` | It expects four packets with other nodes, and not none. | As strict | An exact count of the calls to its deputies |
| `stopped_sets::a_member_that_joins_again_...`, `restarts::an_order_that_comes_late_...`, `buttons::a_member_that_a_stop_has_passed_by_...` | They detach a gateway, or end its default stops. | As strict | A second cause of the stop or hold is taken away, so only the one under test can pass them. |
| The contract's puppet | Its record of a turn has the two waits only for a report. | As strict | A new field had made thousands of records too large for one latch. No assertion changed. |
| Mutants | Eight follow the code. | As strict | Each plants the same bug. |
| Tests of known-12, known-13, known-21, admitted-15, rollbacks-1 and windows-1 | They are no longer expected to fail. | Stricter | The same assertions or tighter ones. That of rollbacks-1 has no operator, which is the point of its fix. |
| Tests of admitted-19, applying-14, dates-6 and vaults-4 | They now assert the limit. | Follows the limit | See below. |
| Tests of known-7, known-8, dates-8 and rests-5; `time-lost-first-stopped.py --late` | Expected failures were deleted, or left `bugs.toml`. | Follows the limit | None could pass. known-7's bound is asserted in `older_moves` and `swarm_of_stops`. |

## Bugs that were closed without a fix

The manual states each of these limits. It had known-8 only for clocks that freeze together, and now has the leader's alone too.

**These could be fixed, and lie within the faults that 0.7.0 assumed.**

| Bug | Verdict |
|---|---|
| [applying-13](bugs/0.6.0/applying-13.md) | **A wrong answer that can move a stopped machine.** 0.7.0 allowed any partition, and any disk on a former member. It was closed by adding an assumption about operators. Its own file names the fix, an order at every first start, and rejects it for its cost. That is a trade, and no proof. It takes three wiped nodes, an old file and a gateway that is cut off with them. |
| [applying-14](bugs/0.6.0/applying-14.md) | **A rule in every node's file is not in force, with no fault at all,** and a lift that it forbids is delivered. For a file that is the old one byte for byte, the proof holds. A file whose text was never in force could be refused at the start, as `check` refuses it. That would also refuse a stale file that a tool has stamped with a date, which is why it is a trade. |
| [history-5](bugs/0.6.0/history-5.md), with deputies | **A joiner can enter a zone whose stop was called braked.** The proof covers only the time of one disk write. A deputy writes nothing, so the gap now lasts until its zone is back, if every tripped gateway dies meanwhile. A write like a replica's would narrow it again. The sender is told `Unconfirmed`, and 0.7.0 braked nothing there. |
| [vaults-3](bugs/0.6.0/vaults-3.md) | Repeats, after a gap that says so, and with the same ids. The case that was found is fixable by naming one more restore. Only the general case is not. Nothing is lost. |
| [closing-1](bugs/0.6.0/closing-1.md) | A halt, and no wrong answer. A wait for one note would end it, at a cost to stops in a failover. |

**These have no fix, but a promise of 0.7.0 was narrowed to say so.**

| Bug | Verdict |
|---|---|
| [recovery-5](bugs/recovery-5.md) | The proof holds: the report's bound and the message's survival conflict. The outcome is true. |
| [rests-5](bugs/rests-5.md) | The proof holds. No group is torn. |
| [history-5](bugs/0.6.0/history-5.md) | For a replica, the proof holds. It is within the assumed faults, and a joiner can enter a zone whose stop has braked. The sender was never told `Delivered`. |

**The other arguments hold.**

| Bugs | Why |
|---|---|
| known-7, known-21, admitted-19 | Two runs look alike and need different answers. The last two only wait. |
| dates-6, admitted-15, dates-8, vaults-4 | The message fails on the safe side, and says why. In dates-8 that is a stop in a group with a move. vaults-4 is fixed only for stops. |
| known-14 | The report is true. |
| known-8, rollbacks-1, tokens-1, tokens-2, tokens-3, mounts-1 | Frozen clocks, or two bad disks: outside the assumed faults. |
| admitted-9, admitted-12 | The operator has said what is not so, or told the zone not to ask. |
| admitted-7, admitted-10, mounts-7, tokens-4, seats-3 | Fixed only for those who use `backup`. Copies of nodes still have each, and their tests are still expected to fail. |
| bids-1, known-41 | Called fixed, but neither was ever reproduced on released code, and no test shows a fix. "Not reproduced" is the true status. |

## After that review

`tuning::a_stop_passes_large_payloads_on_any_seed` was expected to fail for [known-30](bugs/0.6.0/known-30.md), and no longer did. It must now pass, with the same seeds, workload and assertion.

A second reader (a model) checked that edit. It drops `should_panic` and runs the seeds in parallel. The seeds, the scenario and the assertion are the same, and a panic in any of Rayon's threads fails the test, so it is stricter. It now runs all 200 seeds where it ended at the first failure. Since the bug showed in about one seed of a hundred and no change was aimed at it, an unrelated change may make it fail again. That would be known-30, and no flaw of the test.

`named_answers::a_receipt_from_before_a_restore_...` could not be made to judge its stop. With one to four lost commands, the gateway had always ended before the stop was sent, even with the shard's check of receipts taken out. It sees for itself that the restart's "go safe" has a used number. That check had no mutant. So the test now judges it, as `a_gateway_that_has_had_lost_commands_ends_before_any_new_stop_...`: a gateway that no node hears ends exactly if it has had a lost command, and otherwise brakes for the next stop. It kills the new mutant `a-gateway-takes-a-used-number-for-a-repeat`.

## The changes since f52c1c4b

Another model, which wrote none of them, read the difference from f52c1c4b to 7f647fed in the same way. Its verdicts are from reading, unless a row names a run. It ran no mutant. None was removed, but runs and credit have none of their own.

| Test | Change | Verdict | Why |
|---|---|---|---|
| `slack::one_lost_packet_...` | After a failure, its slow load runs 720 s for 200. | The test was wrong. As strict. | The limit is still 1 in 2,000, but of 596 messages it allowed none, and one that is lost with its echo is no single loss. The failing 200 s are still in the run. A late rate of 1 in 200 now fails it with a chance of 99.97%, where that was 95%, and 1 in 1,000 with 63% for 45%. |
| `reports::what_a_lossy_network_fails_...` | After a failure, its jitter is 3 ms for 2. | The test was wrong. Weaker, and now restored. | It failed because too few stops did, so the product is no worse. But a kill could still be charged with all failures but 30. In drills of that case, the network's own were 44 of 95 before, and are 98 of 140. So 67 could be charged wrongly, where 13 could. Both its bounds are now 60, which keeps their proportion to the network's failures, and leaves 37. |
| The budget for `peak`'s instructions | 44,500 for 44,000 | **Weaker** | The count rose from 42,660 to 43,500, and [that was not traced](message-floor.md#what-changed). It is within the old budget, by 1.1%. Five other budgets fell. |
| `wide_groups::an_actor_hears_of_...` | A whole zone is cut, the window is 700 ms for 400, and only a late verdict is a witness. | Stricter in its subject | The old witness took any new round for a late verdict. The assertion on order is the same. It no longer shows delivery within 400 ms through one cut link. |
| `a_wait_that_never_changes_is_a_longer_way` | A sudden steady wait must count for timers, and need not count as a standing queue. | Test of the new rule | The old first assertion demanded noise-1. The second is stricter. |
| Python's `test_closing_a_gateway_whose_shard_is_gone_...` | One endpoint leaves before the close, and another waits for a command. | The test was wrong. Stricter. | Only a gateway that has left waits to be heard. So the old assertion that the close still goes on was a race. |
| `topics::what_leaves_by_size_or_age_...` | A rare topic's record must survive, and it waits 4 s before it reads. | Test of the new rule | The limit is now on each topic's files. An exact list replaces a length. |
| `swarm_of_readers` | Its 200 KiB now limit each topic, and not the shard. | The same assertions | Those seeds drop less. Neither version asserts that any record was dropped. |
| `named_answers::a_gateway_that_has_had_lost_commands_...` | It replaces a test that could not fail. | Stricter | See above. |
| `own_files::retired_nodes_that_have_lost_everything_...` | It must pass, and its nodes wait for `found`. | Stricter | Real nodes do so too, except on loopback, which the manual states. |
| `applying::a_file_that_cannot_be_applied_...`, `layouts::only_an_operator_changes_...`, Python's `test_a_file_of_jobs_with_ids_...` | Each has another example of what is refused. | As strict | The old examples are now allowed, and have tests of that. |
| `growing::additions_outlast_old_files_...` | After the restore it waits for both added cranes, and not one. | The test was wrong. As strict. | They are in two shards, and the manual says that a broadcast leaves out an actor that has yet to come to life. The stop must still reach five. |
| The example of two kills in docs/failures.md | It waits for the killed process to end. | The test was wrong. As strict. | The node's next start raced with the old process for its port. Every command must still succeed. |
| The drill's tests of credit | Their deadline is a parameter, and one has 20 ms. | Stricter | The old cases have the same numbers. |
| `releasing::release_fails_while_...` | It waits for new words. | As strict | The same command must fail. |
| `healing::a_node_that_hardly_runs_...`, the property test of `chunks` | More cases | Stricter | The old ones remain. |
| Two tests of `drills`, one each of `reports`, `slack`, `brakes`, `pasts` and the synchronizers' `cases`, `fuzz`, and the synchronizers' swarm | Their cases run side by side. | As strict | The seeds and assertions are the same, and a panic in any of Rayon's threads fails the test. |
| The tests of the send window and of waits | They have moved to `congestion`. | As strict | The same numbers, apart from the one above |
| Four mutants | They follow the code. | As strict | Each plants the same bug. `no-step` now also keeps no stream to batches, so it could die of that. |
| The model of groups | With `--wide 1`, the narrow group may lose a round with no fault. | As strict | Every old configuration is judged as before. The new ones also check one order at both actors. |
| The calendar's invariants | One grant, and no overlap, in each layer | Test of the new rule | A group of both layers counts in each. |
| The failover's invariant on its rest | Removed | As strict | Its only assignment clamps it. |
| The simulator's `is_settled` | It also waits for the files of topics. | Stricter | Each wait keeps its limit. |
| The simulator's I/O thread | It reads lazy packets at once while it rests, and leaves out a lane on which it is behind in a cycle with a stop. | Follows the node, and is a little kinder | After a stop's job it may leave a lane out twice running. A real node does read then, if a tick has come due. |
| The witness's `held` | It adds `before_takeover`. | As strict | Together they are 0.7.0's `held`. |
| The scripts of `testing/bugs`, and the costs | They build the profile `checks`, and two run `found`. | As strict | That is the former release profile. So none of them runs the binary with fat LTO. |

## The changes since 0643c49c

A third model, which wrote none of them, read the difference from 0643c49c to 91c0a032 in the same way. It built and ran nothing, so every verdict is from reading. No mutant was removed, and no existing scenario file changed.

| Test | Change | Verdict | Why |
|---|---|---|---|
| `narrow::one_nodes_bulk_gives_way_...` | After a failure, it wants 99% of the mean of eight seeds, and not of each of four. | The test was wrong. **Weaker** | Three of 16 seeds failed the old bound at 0643c49c too. But with the mean alone, one seed could have 92%. A floor of 97% for each, and the old bound as an expected failure of [queues-2](bugs/queues-2.md), would be near the old strength. |
| `growing`'s `join` | It dropped its assertion that the second step was agreed. | **Weaker** | `a_new_machine_waits_for_a_shard_...` asserts that a resume fails, which it also does with no second step. The four old callers need the assertion. |
| `growing::swarm` | Rewritten, with moves, retirements and islands | Stricter in its subject, and **weaker** in two checks | Its model lets a resume free a new machine that no sender knows of yet. Its last check first resumes each machine by name from each button, so it no longer shows that a set's resume ends a button's stop. It unparks only as the manual says, so it cannot meet [moves-1](bugs/moves-1.md). |
| The simulated drill's start | Where hosts stall, a shard need only serve. At 20% loss it now has twice the time. | Test of the new rule for stalls. **Weaker** for loss | A shard no longer returns to a home that keeps stalling. Nothing calls for the longer wait under loss. No bound on traffic changed. |
| `machine-restarts-by-itself.py --two` | After a failure, it answers a forked history with `go-on-without`. `--apart` is new. | The test was wrong. As strict for moves. | The manual says that [such a shard waits](rare-failures.md). The machine must still not drive, after the worse choice. A needless fork would now pass. |
| The drill's `hosts_share_a_drill_...` | It waits for a killed node's last thread. | The test was wrong. As strict. | The node's next start raced with the old process for its ports. The assertions are the same. |
| The machines' `moves_after_crash`, and its self-test | A case that a rollback excuses no longer counts as judged. | As strict | The same records fail. The self-test skips this check only in a round whose every case is excused, where no corruption could show. |
| `a_gateway_that_panics_costs_a_resume_...` | Its gateway spins for its first signal. | Stricter | That provokes [early-panic-1](bugs/early-panic-1.md). |
| The test of known-34 | It is no longer expected to fail. | Stricter | The same assertion |
| The budgets | Four fell. | Stricter | |
| `applying::a_file_that_cannot_be_applied_...`, `growing::what_no_running_cluster_can_take_...` | Other examples or words of refusal | Test of the new rule | A parked machine may now move between fixed sets. Each old reason is still asserted. |
| `growing::a_zone_that_is_cut_off_...` | Its last assertion reads only the belt's commands. | As strict in its subject | It no longer notices a stray command to a motor. The case now runs with an ordinary broadcast too. |
| `runs::promises_hold_for_uneven_bursts_...` | Odd seeds send borrowed bytes. | As strict | A new test shows the same packets for both ways. |
| The swarm of `buttons`, the property test of `direct`, the `busy` records | More cases, and the check `false_age` | Stricter | The old cases remain. |
| The tests of `idle` and `load` | Stolen time is counted apart, and a thread must be restless for several readings. | Test of the new rule | New tests show that stolen time hides no full host. |
| The simulator's stolen time | Its freezes count as stalls from outside. | A new excuse, in new tests only | It is off by default, and then draws no random number. |
| The real drill | It asks no process for a sample while that owes one. | As strict | It still takes every sample that comes. |
| Two mutants; the tests of `chunks`, `packed`, parking, and the manual's gateway | They follow the code or the page. | As strict | |
| [The outside scripts](outside-scripts-of-0.8.0.md) that need `found`, `release restart` or `go-on-without` | They give that order. | As strict, or stricter | With no release, the hold alone would pass them. |
| The outside script of gateways-1 | A "go safe" counts as the brake. | As strict | No older drive may follow either. Its author saw the drive with the stop left out. |
| Those of admitted-22, users-3 and a parked machine | An old key is refused, programs call `leave`, and an operator parks. | Tests of new rules | They no longer show the old complaints as mended for a user who changes nothing. |

**Three promises are weaker.** No checker changed, but what is not called `Accepted` cannot count as an accepted miss. So counts of such misses cannot be compared with earlier ones, while shares on time can. The manual or the changelog states each.

| Now best-effort | What its sender loses |
|---|---|
| A stop that arrives with under half of its deadline, and under 10 ms, left | Only the word. It keeps its time and its worker, and is `Refused` where it was `Missed`. |
| A message with under 250 ms left, whose actor a group has locked | Likewise |
| An ordinary message with under 40 ms left, while any stream queues at its leader | The word and its reserved time, even if the flood has a lower priority |

**Two new tests in real time had races.** Neither was seen to fail. `wiped_nodes_on_loopback_...` killed its nodes once they were ready, which can be before they have saved a layout. `parked_machines_move_and_retire_...` used a client's new names as soon as `apply` had returned, and that waits only for nodes. Each needs a wait for the thing itself.

The mends that the reader gave for the two races, the lost assertion, the manual and the floor of 970 were applied.

### From 91c0a032 to e8a2d854

Another model, which wrote none of them, read this difference, and two earlier changes of unit tests. It built and ran nothing. No budget, mutant, scenario file or checker's verdict changed, and no test was removed.

| Test | Change | Verdict | Why |
|---|---|---|---|
| `narrow::one_nodes_bulk_gives_way_...` | Each seed needs 97%. The old 99% is an expected failure. | Stricter | It is still weaker than at 0643c49c. The expected failure needs only one bad seed of 199, so it bounds nothing. The worst second on record has 97.4%, so a change of timing may cross the floor. |
| `growing`'s `join` | It says whether the second step was agreed, and the four old callers assert that. | Stricter | The lost assertion is back. Only the swarm ignores the answer, since its island may prevent the step. |
| `growing::swarm` | A resume frees no machine that neither its sender nor the operator knows of. At the end, buttons resume by name only the machines that may have joined or left a fixed set. | Stricter | For those machines it still does not show that a set's resume ends a button's stop. |
| The simulated drill's start | Loss alone gets no second wait. | Stricter | Under loss it is as at 0643c49c. |
| `wiped_nodes_on_loopback_...`, `parked_machines_move_and_retire_...` | They wait for the saved layout, and for the client's new names. | The tests were wrong. As strict. | Each waits for the thing itself, and the assertions are the same. |
| The machines' `moves.py` | Outages of all nodes, and two moves in one absence. It waits for health before an `apply` with no island. | Stricter | The checks are the same. Each change already began in health, and a fault still strikes during the command. An old seed now draws another round. |
| The `busy` records' profile `large` | A third rate of special messages | Stricter | The old rates remain, each in a third of the bursts and not half. |
| The fixtures of `buttons`, `equipment` and `yard` | They take further rules or entries, or have new words. | As strict | The old callers get the same files. |
| `load::a_thread_that_never_rests_...` (ec9ff825) | Three readings without rest, and not one | Test of the new rule | Refusals begin about four ticks later. `one_freeze_of_a_thread_...` shows that two are too few. The test counts by `RESTLESS_READINGS_MIN`, so it would pass however far that rose. A literal 3 would hold it. |
| `idle::only_the_allowed_cores_count` (ec9ff825) | It asserts busy, idle and stolen ticks, and not idle less stolen. | Test of the new rule | The input is the same, and the old 500 follows from 550 and 50. `stolen_time_is_not_idle_time_...` shows that stolen time makes no room. |

**None is weaker, and no new test runs in real time.** The four new tests of behaviour and the expected failure use simulated or given time. No race was found in the new cases of `moves.py`.

**`changing_set_of` leaves two gaps.** Both are from reading, and neither has been shown by a test.

- **A rule's resume can reach a machine that has left its fixed set.** An alarm for a known fixed set is taken with no check of membership, and only broadcasts pass `moves::check_resume`. So a shard that has missed a move can resume the leaver, if its demand was armed after the machine's last stop. The new set's paired stops still hold, but an unpaired one does not. The gap is older than this function, yet [the manual](../docs/applying.md#moving-a-machine) says that a resume of the old set never moves the machine. `take_over` could make the same check. For that an unpaired resume must name its set too.
- **A stop can be dropped, and answered as delivered.** The raiser names a fixed set if its own rules pair that kind. A shard that does not know the set takes the stop only if its own rules pair it too. So one that lags behind an `apply` which adds both the set and the pairing drops it. Before f6a0bbef it took it. The test also reads the alarm's kind, where `alarm_for_stop` reads the true one. Taking every stop, by its true kind, for a set that is unknown would close both.

A resume for a set that the shard does not know is dropped, which leaves the machine stopped. Alarms for a known changing set are judged as before.

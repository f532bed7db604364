# The tests that changed on the way to 0.9.0

A model that wrote none of the changes read every difference in tests, checkers, models, mutants, budgets and scripts from 7da2bb0e to 4f5b3491, and then [to d7735a87](#later-changes). It built and ran nothing. New tests were read only where they replace an old one, and later commits were not read.

*Decided* means that a test asks for something else, because the plan for 0.9.0 changes that behaviour. *Weaker* means that it would now pass a fault that it used to catch, and no decision demands that.

## Weaker

| Test | Change | Verdict | Why |
|---|---|---|---|
| The audit's and Keelhaven's actors | Any replay is recorded as a default stop. | weaker | Senders now repeat every safety message, so a replayed resume is a possible fault, and it would escape the checks of deliveries. Relabel only stops. Neither checks a replay's fields or sender. |
| `dead_zones::the_trip_stays_open_…` | The last turn may be any replay. | weaker | That includes a replay of the resume that it plants. Exclude that note. |
| `catch_up::writes_that_outrun_a_replica_…` | The writes have 300 ms, and had 5 s. The refusal must be `Overloaded`. | weaker | The fix of connectors-3 makes patient writes wait. Nothing shows that the replica then catches up under them. Run the old load too, and demand that. |
| The model's 11 exhaustive checks with restarts | `--instant-tickets` | weaker | They skip a step that every real restart takes. The one exhaustive check that takes it has no bad disk and no takeover, and the rest is left to walks. Keep the four quick ones in the deep suite without the flag. |
| `restoring::go_on_without_takes_each_node_…`, `old_layouts::an_upgrade_after_going_back_…` | `release shards` comes before `status`, once in a loop. | weaker | That also clears a false `shards_disagree`. First assert that only `shards_copied` stands. |
| `send_ids::answers_count_towards_…` | A fetch has 2 s for 500 ms, and a question 5 s for 300 ms. | weaker | The limits came with shared helpers. Pass the old ones. |
| The oracle's judge, in 42133974 | A set's stop binds a member that `apply` has added or moved only under rule 3 if it is a trip, and else under rule 4. | weaker than its first form | The excuse is meant for an unborn machine, but never ends, and rule 4's test is expected to fail. Always bind trips, and excuse the others only for seconds. |
| The audit's `is_barred`, for undone turns that are no stops | An undone resume that sent a command excuses a supersession. | weaker | The decision on record-7 and the manual cover only a stop or a closing. Count only stops, or document it and plant a case. |

### What was done about them

No test failed for being strict again, and the product is unchanged.

| Test | Now |
|---|---|
| The audit's and Keelhaven's actors | Only a replayed stop is relabelled. A replayed resume is judged as its sender's message. A replay's fields and sender are still not checked. |
| `dead_zones::the_trip_stays_open_…` | The last turn may not be a replay of the planted resume. |
| `catch_up` | `patient_writes_that_outrun_a_replica_…` runs the 200 writes with 5 s each. All must be delivered, and the replica must have recovered by the 100th. It does not draw level under them: the writes go at its pace, and it stays about 1,400 entries, or 67 writes of 1 MB, behind. So the test demands that this lag stops growing, and is gone after the writes. |
| The model | The deep suite has the four quick checks without `--instant-tickets`. **They have not been run,** so their time and memory are unknown. |
| `restoring::go_on_without_…`, `old_layouts::an_upgrade_after_going_back_…` | Before `release shards`, every shard must serve with `shards_copied` as the only trouble, and `shards_disagree` fails at once. The release in the loop was not needed, and is gone: 8 of 8 runs passed. |
| `send_ids::answers_count_towards_…` | It has 500 ms and 300 ms again. |
| The oracle's judge | A set's trip binds every member. Any other stop binds one from 2 s after its `apply`, and under rule 4 at once. Seeds 0..200 pass for each of `RULES=0`, `1` and `2`. With `RULES=123`, seeds 35, 132 and 177 fail, on grounds that this change does not touch. |
| The audit's `is_barred` and `is_revoked` | The excuse stays, since the outside test of record-7 saw an undone resume's safety command withdraw an older command in a real record. [Gateways](../docs/gateways.md#commands-that-wait) now says so. Each excuse has a true case, and nine false ones are planted between them. |

## Decided

| Test | Change | Verdict | Why |
|---|---|---|---|
| The audit's `is_barred`, for stops | A stop that sent nothing, or was undone, excuses a supersession. | decided | The manual of 0.8.0 has the first, and record-7 is the second. Seven planted cases must still fail. |
| The audit's `is_revoked` | An undone unlock excuses one too. | decided | It is record-7 for a rule that closes. It has no planted case. |
| record-7's script | A command must be either handed over or superseded, and never superseded in the control. | decided | The faults and times are the same. CI does not run it. |
| admitted-19's script | `send_ids::by_default_an_id_is_kept_…` stands for it. | decided | The script sets `keep_ids_for`, which keeps its meaning. The test pins the hour, the keeping beyond it and the order of forgetting, but restarts no feed or node. |
| `guarding`: two tests of buttons' keys | They declare the stop, and the default grant is only that. | decided, stricter | A key with no known stop is refused even for a program with one candidate. A key as 0.8.0 issued it is still tried. |
| `buttons::a_fixed_sets_stop_awaits_…` | Renamed. The machine that an edit takes out stays stopped. | decided, stricter | A stop stands until its own resume, which must then free it. |
| `buttons::a_stop_from_before_the_rules_paired_any_…` | Replaced by `stops_from_before_the_rules_paired_any_are_paired_too`. | decided, stricter | Another button's resume ends nothing. `opens-0.7.0.py` opens that release's data. |
| `stopped_sets::a_member_that_joins_again_…` | The member has the stop before it joins, and is resumed alone. | decided | A trip's stop takes effect however late. The old assertions follow. |
| `growing::moving::a_button_that_has_missed_a_move_…` | One sender has an operator's key. | decided | Otherwise the lock-out alone would pass the check of the old set's resume. |
| `default_stops::a_default_stop_closes_every_key_…` | A displaced gateway causes the default stop. | decided | The old cause now gives a replay. The assertions are the same. |
| `unknown_sets::an_alarm_stops_the_machine` | The machine stands during the cut. | decided, stricter | An alarm trips. |
| `default_stops()` in the contract tests, the puppet, `gateway_swarm`, the synchronizers' cast | Replays count with default stops. | decided | Demands for none are as strict, and a new check forbids two turns of one stop. `a_trip_brakes_with_two_nodes_down_…` wants exactly one. |
| `standing_stops::ordinary::a_safety_turn_ends_a_group_only_…` | Replaced: a mixed group is always refused. | decided | The cases of two stops remain. |
| Groups in `standing_stops::uncounted`, `swarm_of_stops` and `holds` | A stop's partner is a stop, and a held machine's member commands through a job. | decided | The old groups now fail whole. |
| `backing_up`, `year.py`, both `faults.py` | Backups get new names, and the too-new format is 3. | decided | `backup` replaces no file. |
| `neighbouring::a_node_that_waits_for_its_seeds_…` | `key rotate retire --force` | decided | No node answers there. |

## As strict

| Test | Change | Verdict | Why |
|---|---|---|---|
| `resting::the_first_stop_after_a_rest_…` | Hops and syncs take their mean time. The margin is 150 µs, and was 500. | stricter | The seeds and faults are the same, and it now sees one more hop of 375 µs. It no longer has jitter, which its neighbours keep. |
| The model's case `old-runs-are-silenced` | A late envelope counts as from the run in session. | as strict | Under the assumption the two runs are always equal. The test is unchanged, and never asked which violation is found. By [its author's account](tickets.md) that is one of liveness. |
| Mutants | Five follow the code, and ten are new. | as strict | Each of the five still breaks its own rule. |
| The judge of `swarm_of_stops` | An earlier stop's safety command may not follow a stop. | stricter | An excuse is gone. |
| The command of `Park` in `standing_stops::uncounted` | It has a kind of its own. | as strict | It stays an ordinary command. `hoists::stops` has commands that are stops. |
| The synchronizers' `check_trips` | It judges alarms' trips. | as strict | They are new. Any earlier stop satisfies one that has no age. |
| `Site::spawn` for `watch`, and `quay.test.mjs` | The output is read at once. | as strict | An unread line now means a hung gateway, which `nor_one_that_lies_unread` tests. |
| Tests of the live page | They use its secret path, and wait through a stale picture. | as strict | Each still waits for the same values. |
| The simulator's disk, `is_settled` and `footprint.rs` | A damaged file may be replaced, and tables have new names. | as strict | A whole file still may not change. `stop_tables` is exempt from the check for leaks, as `actor_stops` was. |
| `since::a_reader_gets_exactly_…` (new) | Other counts of records | as strict | The assertions are the same. |
| The oracle's tests of rules 1 to 3 | No longer expected to fail | stricter | No test in CI draws the rules together. |
| `a_node_that_returns_late_…` and `layouts::no_change_after_a_restore_…` (both new) | The first is deleted, and the second is expected to fail. | the fix was undone | vault-1 is open again, and in the known issues. |
| The Python scripts in `testing/bugs/finds`, and `edited-in-the-upgrade.py` | Imports, building and unpacking | as strict | No change of a limit or verdict was seen. |

No test of 7da2bb0e was deleted. The three that were renamed or replaced are above.

## Where the manual promises less, with no decision

| Page | Now |
|---|---|
| [Topics](../docs/topics.md) | `--no-follow --latest` may give a record from after the call. That is a part of jobs-10, which is called fixed. |
| [Stopping machines](../docs/brakes.md), [Gateways](../docs/gateways.md) | A stop's safety command becomes `GoSafe` after a later stop, or if it is old and unconfirmed. It used to be handed over. This errs on the safe side. |
| [Stopping machines](../docs/brakes.md#default-stops) | It no longer says that a default stop needs no grant, and that no `deadline` rule shortens its time. |
| [Ids](../docs/ids.md) | A repeat is also refused while a new leader takes up a long backlog. |
| [Disks](../docs/internals/disks.md) | More refusals for want of room come only after a wait of up to 15 s. |
| [Recovery](../docs/internals/recovery.md#two-processes-of-one-node) | Two processes of one node can leave a shard waiting for an operator. |

The changelog now has the second of these. ledger-6 is an open bug of `--no-follow --latest`.

## Later changes

| Test | Change | Verdict | Why |
|---|---|---|---|
| The eight weaker ones | [Mended](#what-was-done-about-them) in c883da60. | as strict, by reading | The model's four checks count only once they have run. |
| `bench/budgets.toml` | A stop may take 260,000 instructions, 128 allocations and 7.4 datagrams. It had 225,000, 96 and 7.2. | weaker | It is the [recorded cost](carried-stops.md) of fixes, which no decision names. The old headroom would give 256,000 instructions. |
| `oracle::the_seeds_that_once_failed_pass` (new) | It has seeds 35 and 177. | incomplete | Seed 132 failed too. |
| The oracle's test of rule 4 | No longer expected to fail | stricter | |
| `dead_zones`: a zone that has long been down, and a fallback node that restarts | The machine must trip, but not be called braked. | decided | `braked` rests on a lease. The trip still has 20 ms. |
| `brakes::nothing_moves_between_a_trip_whose_turn_fails_…` | It drives and resumes after 1 ms, and did after 5. | as strict | The default stop comes sooner. The same assertions still place the resume between the two. |
| Python's `test_watch_counts_as_crashed_if_its_reader_was_never_there` | Replaced: such a `watch` takes no endpoint. | as strict | It still must fail. It now also may leave no trace in the history. |
| Python's three tests of groups | Their machines have gateways. | decided | A group fails without one. |
| `publishing`: a lost file, and a reader's start (both new) | The first publishes more. The second begins 3 s ahead, and not an hour. | as strict | A time to come is now waited for, and the first record has two bounds. `since` tests wrong clocks. |
| The mutant `trips-end-with-their-attachment` | It follows the code. | as strict | |

## A slow disk's false charge

`what_a_lossy_network_fails_is_charged_to_no_fault` demanded that one seed charge nothing to a disk that is 10 µs slower. But the drill allows such a charge by chance in one run of 10, so the test needed a lucky seed. The gateway's lease moved its packets, and seed 0 then charged 1 of 93 failed stops. That case now runs ten seeds, of which only seed 0 charges anything. The two faults that take no time must still charge nothing.

Dividing the chance among a fault's three phases made seed 0 pass too. It was dropped, since a lone failure at a real strike then went uncharged.

## Read after the last fixes

A model that wrote none of the changes read every change to an existing test, checker or budget from d7735a87 to a44ad95d, and the two of face6798 and f1b74d42 again. It built and ran nothing.

| Test | Change | Verdict | Why |
|---|---|---|---|
| The drill's `what_a_lossy_network_…` | The slow disk has ten seeds. Three may charge it, with under 2% of all failed stops. It had one seed and no charge. | weaker | About 18 false charges now pass, even all in one run, where one was seen. The row `no fault` is no longer checked for this fault. Allow one stop in one seed, and check the row. |
| Seed 27 of `every_rule_holds_while_running_nodes_…` | It is left out, and a test of its own expects `no report`. | weaker | It panics before any rule is judged, so a broken rule in that trial passes, and so does any other lost report or a stall without end. 0.8.0 passed the seed, so dates-11 may hide a new fault. Judge the trial after a longer wait too. |
| The audit's `is_resumed_again` | A resume may be superseded if its sender sent that actor another before the report. | weaker | The manual allows that only for a resume that waits. The judge asks for no wait, so a resume that was dropped for no reason passes if another follows. The wait in the failing records was not traced. Four false cases are planted, but the true one has no wait. Demand a cause. |
| `api::a_brake_after_the_deadline_…` | It waits for a commit before its second stop. | weaker | The assertions are the same, but the wait avoids the real fault that it found: a stop just after attaching is not called braked. [lease-1](bugs/0.8.0/lease-1.md) has since been fixed, and the wait is gone. |
| The fence's short stories | Stops are alike, and a surely later one's turn may latch an earlier trip. Different and nameless ones run too. | stricter | Different stops keep the old check of motion. Like stops found a bug. |
| The fence's `check_end` | Named stops get two rounds of default stops, and had one. | weaker | A gate that asks a round late passes, even with a single stop. One that never asks still fails. Grant the second round only for two stops. |
| The fence's long stories | Their stops are nameless, as in 0.8.0. | weaker than at d7735a87 | Two named stops never meet a takeover or a second wait in these stories. With different stops they had not ended in 155 minutes of CPU. |
| `bench/budgets.toml` | `peak` may take 43,000 instructions, and had 41,700. | weaker | It took 41,777, so a further 2.9% passes. The [reason](carried-stops.md) is recorded. |
| `dead_zones`: the two tests of face6798 | After 78 s, or through a restarted fallback node, `braked` must not be said. | decided | It follows the [lease](gateway-lease.md). Exactly one trip must come within 20 ms, which is stricter. Neither shows any more that a restarted fallback node can pass on `braked`. |
| `publishing::a_reader_begins_and_ends_…` | It begins 3 s ahead, and not an hour. | decided, stricter | The old form demanded ledger-5, and skipped an early record. The first record now has two bounds, each with a second's slack. Wrong clocks are left to the simulated `since` tests. |
| `api::broadcasts_report_each_…` | A stop of a set that lists nobody is an error. | decided | A note must still give no outcomes. |
| `oracle::the_seeds_that_once_failed_pass` | It adds seeds 419 and 2306. | stricter | |
| `relaying`, `hoists`, `tandems`, `stopped_sets`, `bugs.toml` | Helpers, tests and entries are added. | as strict | No assertion has changed. |

The drill's test has since been tightened: at most two seeds may charge, four stops in all, and the row is checked. The other weaker ones stand.

## An overdue stop's first report

`try_send_fails_at_once_where_send_gives_the_message_back` failed once in CI. It demanded that an overdue stop's first report be a failure. Such a stop is now sent, and its report is due at once, so a slow host says `Unconfirmed` first. That happened in 1 of 232 runs on crowded cores, and `Refused(Expired)` followed. The test now demands that the settled report be a failure. A second reader found the old assertion wrong by the manual, and the new one weaker: it sets no time for the settling, and should name `Unconfirmed` as the only other first outcome.

`holds::a_resume_in_a_group_ends_a_hold` had a group delivered whose command to a shared belt another shard's hold kept back, which is [quay-4](bugs/0.8.0/quay-4.md). It now demands that this group fails, ends the other hold, and goes on as before. The test after it ends that hold first too, so that its group can commit.

## Faster ticks for short deadlines

| test | change | why |
|---|---|---|
| `processors::a_shortage_of_processors_costs_bulk_then_normal_traffic_then_position_reports_and_not_lifts` | None in the end. For one commit its shortage was at 3.5 times the load, and not three. | Its seed then passed 95% of bulk, where it allows at most 80%. That was taken for a gain, but other seeds passed 50% to 59%. |
| `swarm::a_shards_ordinary_turns_run_once_the_faults_have_ended` | Gone. Its seed, 27, is in the swarm again. | It expected [dates-11](bugs/0.6.0/dates-11.md), and the seed now passes. Seeds 159 and 576 failed in its place. |

## Strict again

| Test | Now |
|---|---|
| Seed 27 of `every_rule_holds_while_running_nodes_…` | It is back, after a [fix](bugs/0.6.0/dates-11.md) of the product. |
| The audit's `is_resumed_again` | The actor must have been owed a stop, which then ran within 2 s, or not have had its first ordinary turn. A resume with no such cause is planted, and fails. |
| The audit's replays | Each must have the target, the fields and the sending actor of a stop that was sent. Three false ones are planted. A client's key is not compared, and Keelhaven's actors still check none of this. |
| The fence's `check_end` | A second round is granted only after two stops. |
| The fence's long stories | 20,000 random walks of 40 steps have two named stops, two resumes, three waits and a takeover. The whole search is still of nameless stops. |
| `try_send_fails_at_once_…` | The first report must be a failure or `Unconfirmed`, and the stop must settle within 5 s. |

These changed with fixes, and only their author has read them:

| Test | Change | Why |
|---|---|---|
| The oracle's judge | A stop that is no trip, and that found a dynamic set empty, does not bind a machine that is still unborn. | It was a [false alarm](oracle-of-stops.md#false-alarms). |
| The oracle's ending | For a former rule it sends only the resumes that the line names. | It is stricter. |
| `edited::a_permit_that_was_sent_before_a_revocation_…`, `edited::a_new_kind_of_permit_…` | The reason is `PastUnknown`, and was `Superseded`. | [admitted-25](bugs/0.8.0/admitted-25.md). The permit must still be void. |
| latch-7's script | The watchdog connects once after the upgrade. | [Nothing else](bugs/0.8.0/latch-7.md) tells it from a button. |
| `decided_groups::no_step_takes_on_all_…` | Its groups fail, and were delivered. | Since [core-3](bugs/0.8.0/core-3.md) only those are still there at the takeover. The counts and limits are the same. |

## A test that still needs luck

`what_a_lossy_network_fails_is_charged_to_no_fault` allows its slow disk four false charges in ten seeds. It failed in three builds of [the cheaper stop](cost-of-a-stop.md), each time with 8 or 9 in one seed, and passed in the fourth. Over 60 seeds, the build before charged 1 and 8, and the build after 5, 9 and 10. They failed 87.7 and 86.9 stops on average. The test is unchanged.

The drill's checker let a default stop close only the trips that came before its turn. The swarm's seed 750000003 showed that to be wrong. A witness with over 64 different stops of one sender gives up the oldest for a default stop, whose command brings that stop's trip, 2 ms after the turn began. A default stop now also closes one trip that came directly ahead of its command, if that stop was due before its turn and has no turn or replay of its own.

`one_command_brakes_every_machine_even_in_a_zone_that_is_down` killed a zone the moment that its gateways had attached, and failed about one run in four, and one in ten after [lease-1](bugs/0.8.0/lease-1.md). By the manual a gateway confirms nothing to a node that it has reached since it last heard a quorum, which is the probable cause. The test now gives the gateways two rounds first. Nobody else has checked that.

Two `commands` tests that added machines by `--full-stop` were [ported](bugs/0.8.0/dock-2.md) after the reading below, and nobody else has checked them.

## Read after the fixes of layouts, late stops and load

A model that wrote none of the changes read every change to an existing test, checker, rig, script or budget from 126486ea to 5a78691a. It built and ran nothing.

| Test | Change | Verdict | Why |
|---|---|---|---|
| `holds::a_resume_in_a_group_ends_a_hold` | The crane is resumed before the group that is delivered. | weaker | That the first group fails is decided. But the old test also showed that a delivered group's resume leaves the other member held. A group that ends every member's hold now passes. Add a case whose resume commands no shared belt, with the old assertions. Done: `a_resume_in_a_group_ends_no_other_members_hold`. |
| latch-7's script | The watchdog connects once after the upgrade. | weaker | The workload was changed, and the first form would still fail. A watchdog that never returns leaves a stop that only an operator's key or an actor ends, though the plan says that such stops work as before. [Its file](bugs/0.8.0/latch-7.md) shows that the data allows no fix, and the fault is on the safe side. Call it partly fixed, and keep the first form to show the lock-out and the operator's resume. |
| The oracle's judge | A stop that is no trip, and was told that a dynamic set is empty, does not bind a machine that `apply` has added within 2 s. | weaker | It is a new excuse. [Sets](../docs/sets.md) allows it for a machine that has yet to join. But it ends by the clock, so a false `NotAMember` from one that has joined passes too. End it when the machine joins, and plant that case. [Done](oracle-of-stops.md#a-fifth-rule). |
| The simulator's links | Above 20 nodes, a restarted node answers every envelope of an old session. | weaker | A real node answers on every lane too, but only once in 5 ms for each of 256 slots, which addresses share. Large clusters now rely on this answer and back off for seconds, so the real ones that are withheld matter. Give the simulator the same limit. |
| The audit's `AddNode` | An `apply` of up to 20 s replaces the reload. | weaker | Nobody reads its result, and it is repeated only if that fault is drawn again. The edited files used to take effect in the end. A run can now pass with no node added. Repeat it after the faults, and demand success. |
| `status_names_the_rules_for_which_a_node_is_refused` | It no longer forbids "check the network". | weaker | Its nodes must now be unfounded, which is decided. The wrong advice beside the right one now passes. Forbid it again. |
| `decided_groups::no_step_takes_on_all_…` | Its groups fail, and were delivered. | weaker | Delivered groups still stay for 1.5 s, and only one of them meets a takeover in any case of this file. Add a burst of over 512 just before the kill. |
| `shards_that_are_appended_start_although_…` | It deletes the stored versions, so that its files count. | weaker | It now tests only data from before 0.6.0. Lose the register after `apply --full-stop` too. |
| The case `shared` of `edited-in-the-upgrade.py` | Its edit is never applied. | weaker | It is now the same as its control. Apply the edit at a full stop, and then leave zone b down. |
| `additions_outlast_old_files_…`, `a_node_that_only_one_other_…` | One demands at once that an edit is not in force, and the other that a `move` fails. | weaker | The first passes before a vote could have ended, and the second for any error. Wait for `files_not_in_force`, and name the error. |
| `bench/budgets.toml` | `peak` may take 43,200 instructions, and had 43,000. | weaker | It takes 42,728, so the old budget would have passed. The [reason](cost-of-a-stop.md#what-came-beside-it) for the rise is recorded. It is back at 43,000. |

These have since been made strict again, and nobody else has checked that:

- The audit repeats its `apply` after the faults, and fails if the node is never added.
- `status_names_the_rules_…` forbids "check the network".
- `a_shard_that_a_full_stop_appends_starts_although_…` loses the register after `apply --full-stop`.
- The case `shared` applies its edit at a full stop, and then leaves zone b down.
- `additions_outlast_old_files_…` waits for `files_not_in_force`, and `a_node_that_only_one_other_…` names the error.

The rest is as strict, stricter or decided: the drill's checker, whose replay now closes its own trip even if that came later, but no other; the audit's judge; the fence's stories; the swarm's seed 27; the oracle's seeds, stories and ending; the budgets of a stop, which are lower than at 126486ea, though above 0.8.0's; the mutants; two bounded tables that the check for leaks exempts; the permits that expect `PastUnknown`; the late stop whose resume now has its field; and the other tests and scripts that use `apply` in place of an edit.

No limit, seed or load of the drill's `processors`, `flood`, `reports` or `workloads` tests has changed. But `what_a_lossy_network_…` is reported to fail and pass [by luck](#a-test-that-still-needs-luck), and no cause has been fixed.

## Changed with the long steps

`decided_groups::no_step_takes_on_all_…` now sends 2,000 groups in a burst just before the kill, once to be delivered and once to fail. It used to spread failing groups over ten seconds, and those are now [forgotten](bugs/0.8.0/core-6.md) within two. Its bound is the same. The mutant `accept-past-plain-messages` follows the code. The simulator [no longer calls](bugs/0.8.0/known8-30.md) a step a spin that does a slice of work. The budgets of `peak` and `stop` are [about 1% higher](long-steps.md#what-it-gained-and-cost). Nobody else has checked these.

## Changed with reports and losses

Nobody else has checked these.

| Test | Change | Why |
|---|---|---|
| `what_a_lossy_network_fails_is_charged_to_no_fault` | Its links take 4 ms, and took 2. The loss and all assertions are the same. | It needs over 60 failed stops, and [copies of stops](bugs/0.6.0/known-39.md) left 42. At 21% loss one seed had 57. Now 12 seeds have 142 to 190. |
| `a_report_keeps_its_bound_after_a_loss_of_power` | Its cut goes both ways, and it forbids an early report. | [It could never have passed.](bugs/drill-9.md) |
| `under_loss_with_a_follower_dead_…` | The loss ends before the lab's audit. It allows 30 slow brakes of 3,000 on six seeds, and allowed 5 of 500 on one. | The mean is 2 of 500, but 2 seeds of 30 have over 5. The lab's audit, which it had never reached, needs a large answer. |
| `nor_does_one_that_dies_just_after_a_queue` | It has 15 more cases beside its first. | |

## Four changes that only their authors had read

A model that wrote none of them read them on b8a3933f.

| Test | Change | Verdict | Why |
|---|---|---|---|
| The drill's checker of trips | A default stop also closes one trip that comes directly ahead of its command. | decided, but had no test | The manual gives a default stop to a trip whose stop gets no turn. That stop was due before the turn, so any resume that may follow the turn ends it too. A test now has the true case, and plants a stop that was due later and a trip that came after the command. |
| `one_command_brakes_every_machine_…` | It waits 2 s before it kills the zone. | as strict in what it asserts | It no longer tries a zone that dies before a gateway's first proof, which by [lease-1](bugs/0.8.0/lease-1.md) trips but is not called braked. The wait is for a time, so a starved host can still fail it. |
| `a_shared_rule_does_not_forget_when_actors_are_added` | It demands the refusal, adds by `apply`, and then makes a full stop. | decided | The permit must still outlast both the addition and the stop. |
| `actors_that_are_appended_on_a_retired_node_…` | Likewise, and it repeats its stop until that succeeds. | decided | A broadcast fails while its set's members have yet to start. |
| `a_client_with_seeds_follows_an_addition_at_a_full_stop` | It adds a planner, and broadcasts a note. | weaker | No stop was sent after the full stop. One is again. |
| The drill's blame | Where failures are usual, a fault is charged only if chance would give as many in one run of 1,000, where it was 10. | as strict | It moves failures between a report's rows, and no violation or excuse reads those. A kill under loss must still be charged, and so must a lone failure at a strike. |

## The record checks' false alarms

Nobody else has checked these.

| Check | Change | By the manual | Planted |
|---|---|---|---|
| The witness's deliveries, order and history | A replay counts as a default stop. | [A replay is no delivery.](../docs/brakes.md#trips) | The new `false_replay` notices a replayed resume, and a replay with other fields, with no sender, or of nothing that was sent. |
| The witness's `false_time_lost`, and the ledgers' | A message may be `TimeLost` if it waited through a restore. | [After a restore](../docs/backups.md#after-a-restore) | One that was sent after the restore, and one with no fault |
| The witness's `accepted_lost` | Such a message need not run. Nor need one whose client was killed for the backup, if it was due within the 2 s before or later. | The same | The old case, with a kill |
| The ledgers' `false_superseded` | A resume from a timer's turn counts from when the timer was set. | [Timers](../docs/timers.md) | The old case |
| The ledgers' `reordered` | A safety turn's message may pass an ordinary turn's stop, unless something that this turn had sent was already running. | [A stop has its place once its turn is committed.](../docs/guarantees.md#delivery) | A stop whose turn's other message has run |
| `moves.py`: `moves_before_resume` | A stay's check ends at the next `unpark`. | [Moving a machine](../docs/applying.md#moving-a-machine) | A move just after an `unpark` |
| The ledgers' last states of spawned actors | A restore too may have missed the word that one has retired. Its last try then counts, as after a power cut. | [After a restore](../docs/backups.md#after-a-restore) | None |
| The witness's `accepted_*` | A group may fail if a member commands a machine that is held, was released under 200 ms before, or has no gateway. | [Groups](../docs/groups.md) | A group that commands nothing. That case has not been run. |
| The audit's `false_supersession` | A command may give way to a hold that refused another to that machine within 2 s. | [Outcomes](../docs/sending.md), which named no hold until this alarm | Another machine's hold, and a later one |
| The same | A message may give way to its sender's own trip from the 20 ms before, if that stop had no turn. | [Trips](../docs/brakes.md#trips). That sentence was added for this alarm, so it is a narrower promise. | A stop that is no trip, ran, is another sender's, or is older |
| The audit's `lost_join` and `stuck` | The judge is unchanged. Its operator ends restart holds, and `two-blank` renames the disk that it used to copy. | [Restarts](../docs/restarts.md) | The judge's own tests |

## Older scripts that edited files

An edit with a restart no longer takes effect, so these could not run, or passed with nothing tried. Their ports are in `testing/bugs/turns`. Nobody else has checked them, and none was seen to fail, since the releases with those bugs lack the commands.

| Script | Port |
|---|---|
| admitted-14 of 0.6.0 | The window narrows by `apply --full-stop`, which takes longer than a kill. So the turns take 3 s for 300 ms. No turn may count, and one that counted before the stop spoils the run. |
| admitted-21 of 0.6.0 | The trip comes by `apply --full-stop`. The program has `proceed` from the start, which is stricter, and the button's stop must be delivered. |
| healing-2 | The machine is added by `apply`, and resumed before its stop. `release restart` follows each start. |
| stale-button of 0.7.0 | The button is paused through the `apply`, so that it still learns of the machine only after the restart. |

fleet-16's script has a second case, with 5 s before `apply`, and CI runs both.

## Read from 48287d8d to 36f9cd86

A model that wrote none of the changes read every change to an existing test, checker, rig, script or budget.

| Test | Change | Verdict | Why |
|---|---|---|---|
| The oracle's judge | A set's stop that is no trip, and is older than the first sight of a new machine, binds it only while a member is under it. | weaker, and strict again | The first sight can come late under faults, so even a stop that was delivered to that machine could go unjudged. Such a stop now always binds. Only CI's seeds have run with that. |
| `added-machine-is-stopped.py`, and two cases of `edited-in-the-upgrade.py` | The machine is added by a plain `apply`, or is parked first. | weaker, and strict again | Either holds it, whatever its set's stop. They now demand that `stops` lists it. With `--replace`, and for the set `braked`, only the hold is shown. |
| The simulator's check for spins | A wake with 1,000 units of work is no spin, up to 100 million in a row. | weaker | A busy loop that does some work and then ends now passes for longer. Sliced steps need some such allowance, and an endless loop still fails. |
| `bench/budgets.toml` | `peak` may take 43,500 instructions, and had 43,000. A stop may take 241,000, and had 239,000. | weaker | They take 43,148 and 239,685, so the old budgets fail. The reason, sliced steps, is recorded. |
| `under_loss_with_a_follower_dead_…` | Six seeds may have 30 slow brakes of 3,000, where one had 5 of 500. | as strict | The rate is the same. One seed alone may now exceed it, as 2 of 30 do. |
| The simulator's I/O thread | A node that is far behind reads several slices before a step. | as strict | It asks the node's own `catch_up_time`. It was not compared with the real thread. |
| The model of groups | It rules out the new word `Void`. | incomplete | No model checks that an abort may be forgotten before its deadline. |
| `a_shortage_of_processors_costs_…` | 80 to 99% of position reports are on time, and fewer than lifts. It was 60 to 90%. | as strict | It asserts the order that the upper bound stood for. |
| `what_a_lossy_network_…` | Its links take 4 ms. | as strict | That keeps its 60 failed stops. |
| The drill's `lost_brake` | A replay has its stop's trip, while that is open. | as strict | A stop's own turn has long had that. Two false cases are planted. |
| The oracle's judge | It allows a resume during a second join, and pairs no stop after a leave. | decided | The first needs an earlier delivery of that stop, and the second is the manual's. Neither has a planted case. |
| `attaching::a_gateway_that_owes_a_default_stop_…` | With its trip removed, the machine needs `release machines`. | decided, stricter | It must not drive before. |
| `the_nodes_that_are_left_retire_…` | The version is 100,002. | decided | It is still exact. |
| `.ci/terminal`, `a_node_that_has_lost_a_full_stops_version_…`, `a_client_that_runs_through_two_restores_…`, `no_step_takes_on_all_…`, `a_report_keeps_its_bound_after_a_loss_of_power`, the simulator's links | They judge failed stops, lose a retry, or gain cases. | stricter | |

The five that were [made strict again](#read-after-the-fixes-of-layouts-late-stops-and-load) do what is said of them. The other changes move tests that used to be expected to fail, or follow the code in mutants.

## Two races in tests of commands

Only their author has read these changes.

- `a_node_that_only_one_other_has_been_told_of_…` failed in one of three runs of its suite on a crowded host, since it gave its `move` before the fourth node was up. It now repeats the move until it gets the refusal that it demands. Every try must fail.
- `a_file_that_cannot_be_applied_…` failed once in a run of CI on a crowded host, whose output was lost, and in none of 43 runs since. It began before the nodes had agreed on a layout, and now waits for that. That this was the cause is a guess.

## After the lists of sends were undone

Two tests of those lists went with them, and the two of [backlogs-5](bugs/backlogs-5.md) are expected to fail.

`records/machines/pins.py` failed `stuck` in 3 of 3 rounds, since it resumed an overdue stop as a default stop. Such a stop now keeps its fields. An outside test had it send that holder's resume, and judge moves until then, and 3 of 3 held.

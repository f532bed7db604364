# Do the tests of 0.3.0's faults fail without the fixes?

Trials of 0.3.0 found 25 kinds of wrong answer. Each fix came with tests, but few of those had been run against the faulty code.

We copied the tests into ba1f8c9, cut the assertions that name what it lacks, and ran them. Where nothing useful was left, we took the fix out of today's code. Those mutants are in [`crates/sim/mutants.toml`](../crates/sim/mutants.toml), each with its test. Names are shortened.

| Fault | Fails on ba1f8c9 | Fails as a mutant |
|---|---|---|
| Former members start a second copy | `former_members_that_are_restored`, `a_former_member_that_ran_on` | |
| Empty disks lose a stop | `two_or_three_empty_disks`, `a_wiped_replica_is_blank`, `two_empty_directories`, `a_node_whose_directory_is_taken_away` | |
| False reports after a restore | `a_sender_that_is_older` | |
| Replicas diverge | | `a-floor-passes-a-stand-in` |
| Changed types are misread | `no_state_or_timer_counts`, `a_state_that_cannot_be_fingerprinted` | `types-have-no-fingerprint` |
| A failure during an upgrade | `a_refused_start_changes_no_file` | `a-lone-program-leads` |
| A renamed rule, NaN | `a_renamed_interlock`, `nan_and_infinity` | |
| Oscillators | `any_clocks_may_change_their_rates`, `a_window_that_drift_would_close` | |
| Restarts drop work | `held_work_runs_in_its_window`, and six more of `restarts` | |
| Late or wrong reports | `unconfirmed_settles_behind`, `reports_leave_a_fifth`, `every_message_of_a_burst`, `a_leader_that_returns`, `send_tells_an_actor` | |
| One message kills nodes | `a_turn_that_overflows`, `a_timer_that_crashed`, `a_sender_that_keeps_sending_poison`, `after_a_fault_or_an_exit` | `messages-nest-without-limit`, `idle-connections-stay`, `exit-has-no-hook`, `helpers-take-memory-freely` |
| Memory is never freed | `a_held_message_keeps_nothing`, `clients_that_came_and_went`, `a_dead_zone` | |
| Keys and logs | `a_changed_file_stays_behind_its_link`, `a_key_does_not_see_why`, `a_panic_cannot_forge`, `a_stop_button_cannot_resume`, `git_leaves_the_keys_out` | `nonces-have-no-salt`, `junk-raises-a-thread` |
| Monitoring stays green | `the_first_failed_stop_shows` | `an-unreadable-state-is-healthy`, `a-silent-node-is-healthy`, `a-bystander-fails-a-stop` |
| Spawn-only types, long keys, hand-overs, suspends | `guarding`, `a_key_that_is_too_long`, `check_refuses_addresses`, `a_planned_hand_over_delays_no_message` | `silence-sleeps-through-a-suspend` |
| Timers pass rules | `a_timer_that_a_rule_holds`, `rules_remember_a_timer`, `timers_at_two_actors` | |
| A resume follows its stop | `a_stop_waits_for_a_lost_safety_message`, `a_message_that_a_rule_raises` | |
| The watchdog's stop is lost | `each_recipient_gets_one_stop`, `nothing_that_waited_out_an_outage`, `an_alarm_neither_waits` | |
| Owed work vanishes | `a_periodic_timer_that_fails`, `a_pause_in_a_timers_turn`, `a_hook_or_a_report_that_fails` | |
| Commands outlive their rule | `a_groups_window_binds`, `a_command_that_awaits_a_verdict`, `a_command_that_was_lost`, `a_lost_command_is_not_repeated` | `a-closing-recalls-nothing` |
| Keys that cannot match | `equal_values_meet`, `a_file_whose_keys_can_never_meet`, `a_message_has_one_name`, `a_sender_is_a_key` | |
| Edits open interlocks | `no_edit_opens_a_closed_interlock`, `a_permit_goes_with_the_actor`, `a_confirmation_is_stale` | |
| A crossing misses a stop | `a_crossing_that_is_called_off` | `a-warden-asks-no-member` |
| A gateway displaces another | `a_gateway_that_cannot_hear`, its deaf half | |
| Batches, elapsed time, cut files | `only_the_turn_that_makes_the_state_too_large_fails`, `both_bounds_on_elapsed_time`, `a_stop_to_a_dead_shard`, `what_a_second_sender_sends`, `a_file_that_is_cut_short` | |

`a_program_is_upgraded_under_load` fails on ba1f8c9 only for the wording of a refusal, so it is not in the table.

The test of forked Python workers fails once `os._exit` no longer flushes. Not seen to fail: the tests of the live page and of the alert rules.

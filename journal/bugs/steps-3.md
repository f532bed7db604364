# steps-3: needless failures and a late report around an `apply`

Status: fixed

All were seen on real processes, the first three at 9a8161a8. None let a machine move.

| Seen | Cause | Now | Test, in `crates/tidegate/tests` |
|---|---|---|---|
| A shared permit that was sent 0.3 s into an `apply` was `Superseded`, with no closing. | An edit of `revoked_by` makes a new rule, whose keys lie with other keepers. Knowing no revocations, it took its own start for one. | It asks the old keepers when their last was. | `waiting_work::a_waiting_permit_outlasts_an_edit_of_its_shared_rule_unless_it_was_revoked` |
| An actor's report came 1.3 s late. In a later record, five accepted messages to such an actor missed too. | The change put the actor in a changing set, which holds its ordinary turns until no roll can lack it. The report was in its mailbox in time, but `Report::held` left that wait out, and admission did not know of it. | `held` counts it, and messages are waitlisted meanwhile. | `waiting_work::a_report_says_how_long_it_waited_for_its_actor_to_enter_a_set`, `a_message_is_promised_nothing_while_its_actor_enters_a_set` |
| A client that was paused through a retirement reported `retired` and `not_braked` at its next stop. | Only a set that gained members was fenced, so the client did not wait for the layout that excuses the refusal. The test of this case also bought a machine, which hid it. | A step at which members leave is a fence too. | `stale_senders::its_stop_does_not_fail_for_a_retired_member_if_no_set_has_gained_one` |
| A timer's permit on one actor was `Superseded`, with no closing there. | By reading, and not by a trace of that record: a new leader dropped a removed rule's dates before it had any rules in force. So it took a shared rule for a local one, and counted its last revocation against the actor under whose name that was kept. | It reads the rule's logged page. | `rule_edits::the_revocations_of_a_removed_shared_rule_do_not_count_against_its_keeper_s_own_permits` |

Reading for the first found the opposite fault. When a shared rule became a local one, a waiting permit that had been revoked ran and counted. Such an edit now supersedes all older permits. Test: `waiting_work::a_revoked_permit_stays_so_when_its_rule_becomes_shared_or_ceases_to_be`.

[Steps within a term](../steps-within-a-term.md#revocations-across-an-edit) has the options that lost.

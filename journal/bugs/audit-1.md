# audit-1: a deposed leader's word made a gateway drop its successor's sound command

Status: fixed

**Found by** the audit, in its short form, as `false_supersession`. The fix of zones-3 (see [brakes-9](brakes-9.md)) had brought it in, and no release has had it.

**How it showed.** Ten milliseconds after a takeover, a command that no rule guards was `Missed(Superseded)`.

**Cause.** A leader tells a gateway at once which commands are withdrawn, by their numbers in the stream. The old leader named one whose turn never counted. The gateway kept the number, and the new leader gave it to another command.

**Fix.** Word that leaves before a commit names only commands that have been published.

**What did not work.** Sending all such word after the commit was considered. The closing's sender could then hear `Delivered` before the gateway knew.

**Test.** `crates/tidegate/tests/turns/withdrawals.rs`: `a_deposed_leader_withdraws_no_command_of_its_successor`.

The first form of that test passed without the fix: its lift had a deadline below the handler's budget, and never ran.

**Cost.** None. A closing whose turn does not count can still withdraw an earlier command from its gateway, which errs on the safe side.

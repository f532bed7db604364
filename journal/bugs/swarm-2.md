# swarm-2: a watchdog's stop was taken for a resume, and dropped

Status: fixed, but for [sets-3](sets-3.md)

Found by the swarm of rules, in 1 of 3,000 fresh seeds (2061), and in three more on earlier builds. No turn for a demand's alarm ever counted. [cores-5](cores-5.md) showed it on real processes.

The first guess was the ordered group that had opened the demand, and the second the hand-over between shards. A trace showed that the alarm arrived, and was ended as `Missed(Superseded)`.

Cause: the fix of [orders-1](orders-1.md) ends an overdue alarm or timer that would open what a later cause has closed. It took whatever opens a rule for a resume. But a stop can open one too, as where a door needs a stop and driving revokes that. After a blackout the alarm counted as two days old, so any such revocation ended it. Two more places made the same mistake: such a stop waited behind a safety alarm, or was superseded there, and as a late timer it was missed for a rule's deadline.

Fix: one definition in `rules/questions.rs`. A safety turn can be a resume only if it is no trip, and what it opens is closed by a safety message. Any other runs, and the rules leave out its stale opening.

With no trip declared, a stop that only opens what a resume closes cannot be told from a resume. It is still ended, as the resume came after its lapse, and its actor's machines are now told to go safe. That is [sets-3](sets-3.md).

Tests: `overdue::a_stop_that_opens_what_an_ordinary_turn_closes_is_no_resume` and `overdue::nor_is_a_trip_whatever_it_opens_and_any_other_leaves_its_machine_braked` in `crates/tidegate/tests/turns`.

Cost: one needless "go safe" where an overdue resume is superseded in this way.

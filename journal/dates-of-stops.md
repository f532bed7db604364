# Every stop is dated on its actor

## The problem

0.6.0 chose what to compare a resume with by the present rules file: the last trip, or the rules that the resume opens, or else the actor's latest stop.
So a second stop went unseen ([stops-2](bugs/0.6.0/stops-2.md)), and so did any stop after an edit ([stops-1](bugs/0.6.0/stops-1.md)). The rules' swarm has
one kind of stop and never edits a trip, so it saw neither.

## Options

| Option | Result |
|---|---|
| One date for each actor | A stop for one zone would end the pending resumes of all others, and `turn_order` would mean nothing. Not built. |
| A date for each key on the actor | Keys have no bound, and the rules already keep those dates. Not built. |
| **A date for each kind of stop, with the rules that may judge it instead** | Chosen. A resume skips a date only if a rule was such a judge at the stop and is one now. |

A trip is never left to a rule, since it brakes the whole machine whatever its key.

A safety turn that is no stop is dated too, since the next file may declare it one. An ordinary turn is dated only if it is a stop already: all others
would pay for it.

## Wrong guesses

- We first meant to leave a stop to any rule that it closed and the resume opens. But an interlock drops its date when it opens. With
  `until = ["resume", "clear"]`, a fresh `clear` opens it, and an old resume then clears the latch. So only a rule with keys judges, and an interlock only if
  it has one kind of `until`.
- We meant to have no exception for ordinary stops. `decided::a_stop_of_another_rule_leaves_a_trip_its_own_resume` says why there is one: such a stop
  cannot touch the latch, and its own rule still holds the machine.

## Stops from before an upgrade

Releases up to 0.5.0 dated only trips. 0.6.0 logged the time of that upgrade, but used it only for rules. It also left out the other stops of an actor
whose resumes were all those of trips. Each upgrade now counts as a stop for the actors that it may concern, and the dates that 0.6.0 did write are still read.
This was read in the code, and not run with a real earlier release.

## The property

`standing_stops::no_story_of_edits_and_full_outages_lets_an_old_resume_run_or_ends_a_fresh_one` draws stories of two stops, two keys, timers, blackouts and edits
among 27 files. The latch records which stops each resume knew of. Before the fix it failed at its first seed. Afterwards it twice
showed a mistake of its own: a new `requires` counts as a revocation, and a stop that a fresh resume has undone cannot be undone again. It then passed 3,040 seeds.

With `forget` among its edits, 3 of 932 fresh seeds failed. That was a third mistake of its own: a keyed `requires` goes on beside the interlock that recasts it, so a resume for
another key may run. Seeds 9300000 to 9302999 then passed, with 9,019 resumes that ran and 5,305 that were superseded. A mutant that ignores the actor's dates fails the first seed.

## The price

- Two tables and two changes in the log. An actor has one row, with an entry for each kind.
- Every safety turn but a resume logs about 40 bytes more. A trip that only sends commands still logs nothing, since its command dates it.

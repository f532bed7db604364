# Checking 0.6.0's rules on records

0.6.0 adds two promises that a machine's safety rests on: a restart is decided after the stop, and what has no history starts
safe. Their authors test them in the simulator. A model that wrote none of that code checked them from outside, on real
processes, with the Python checkers of `testing/bugs`. The [witness's page](../testing/bugs/records/README.md) lists which check
judges which promise. All runs shared five cores of a machine with a load average of 20 to 120, so nothing here measures speed.

## How the rule is judged

There were two ways. One is to forbid the turn of an opening that is too old. But some such turns rightly run and open nothing,
and one that finds its rule open is harmless. So the witness and the ledgers judge the *move*: each needs an opening that ran after the latest closing, and
was not surely decided before it. The audit has only plain messages as openings, and forbids the turn.

A runtime that superseded every opening would pass that. So `needless_supersession` asks for a closing of the same rule and key that may
have come later. On one actor a timer gets 1 ms of doubt, through any fault. What crosses between clocks gets 50 ms, or any closing if a fault was near.

## Each new check fails somewhere

| check | on 0.5.0 | on a doctored record |
|---|---|---|
| `moves_on_older_restart` | 213 moves in 60 s (witness); 156 of 1,041 (ledgers) | noticed |
| `moves_on_older_permit` | 29 of 231 | |
| `needless_supersession` | 32, all resume timers that their stop's own turn had set | noticed |
| `moves_with_no_history`, `joined_with_no_history` | 11 and 2 | noticed |
| `at_most` after a restore of copies made node by node | 3 of 1,234 | |
| `turn_waited_for_restart`, `lone_replica_never_brakes`, the audit's `older_opening` | | noticed |

## Checks that excused too much

| check | it allowed | now |
|---|---|---|
| The last full stops | Any turn that a further restart set free. Stuck work passed as done. | Such a turn must be a timer that was due or failing, a report that settles, or come from one of those. |
| A superseded timer | Any nearby fault stood for a takeover. | Only a closing after the setting turn counts. Takeovers do not matter. |
| A handler that overran | Any long turn. | It must have ended within 5 ms of its deadline, or later. |
| A move during a wipe | A retry after any "does not answer". | Only the refusal that comes before an order, from a command that still ran at the kill. |
| The audit's supersessions | A safety message counted as displaced by itself. | It needs a closing. |

## Finds

| find | how | state |
|---|---|---|
| A closing with no date was opened by an older held message: after the upgrade from 0.5.0, in local and shared interlocks and permits, or once `turn_order` was taken off. | Reading `is_stale`, then scripts: 5 of 23 cases. | Fixed |
| A kind in `resumes` that no rule named was never superseded, though `check` said that it was. | Reading, then a script | Fixed |
| A backup that was copied over the live directory passed for a restart, and the machine drove. | Reading, then a script | Fixed |
| So does a backup from 0.5.0, and a restored machine with no trip is not stopped. | The same | In the manual. Marking the backup works. |
| A wiped zone that starts while all its informants are down starts anew, and a machine outside any changing set drove. | A script | Machines with trips are now stopped. The rest is [mends-6](bugs/mends-6.md). |
| 0.5.0 refuses a rules file with `stops`, so it cannot be mended in place before the nodes stop. | A script | A matter of the upgrade's steps |
| A resume timer that a trip's stop had set was superseded by a later stop of another rule. The machine stayed stopped. | `needless_supersession`, once in ten rounds, then a script | Fixed |

Random records found only the last. Two upgrades under load passed with the first bug in them, since an opening rarely waits
through the stop with no fresh one behind it. The witness now holds one for every crane through each upgrade and edit, and that showed 15 moves.

## The last runs

`testing/bugs/records/soak.py --minutes M --seed S --upgrade-from DIR`. `DIR` holds `record-lab` and `ledgers-lab`, built from 0.5.0 with this
release's `testing/bugs/record/witness/src`.

| commit | M, S | rounds | turns | failed |
|---|---|---|---|---|
| c1f34d40 | 9, 60 | 10 | 263,745 | 1 `needless_supersession`, the last find above. 2 late reports of an added member, before the upgrade. |
| 953599bc | 7, 61 | 9 | 208,650 | 4 such late reports, by their times before the upgrade too. One round was not judged: the harness gave 0.5.0 a file with `stops`. |
| 513e3b61, after the last fix | 7, 61 | 8 | 225,243 | 3 such late reports. The two that were read came in the edit before the upgrade. |

After the last fix, a505b876 had that find's script and 40 s of the witness, and both held. Eight restores of copies made node by node each
closed the interlock until `release`, and none admitted too many. Three of those records failed at first through the checker, which counted
a half-done group and holders from before the restore. `procedures/fuzz.py` passed three runs of 150 s that began on 0.5.0.

In the last `run.py --prove`, 95 checks noticed their doctored record. `two_gateways` did not, though it had on an earlier record.

## Wrong guesses

- An alarm that was armed before an empty set's stop looked able to resume that set. It cannot.
- A `leave` timer was superseded by an `enter` 1.5 s older than it. A power cut lay between, so the keeper could not tell, and the checker was wrong.
- An added member's reports came up to 1.5 s late while it entered its set, and `held` did not show it. That was first excused, but no promise allows
  it, so the excuse is gone. It shows on 0.5.0 and on an early build. It did not in 160 s of such edits on a later one.
- Since two of a trip's three copies now wait, one replica alone might have been too late. With the other two paused, a lone follower braked in 3.6 ms at the median
  and 9.8 ms at worst, and a lone leader in 9.7 and 9.9 ms.

[Later runs](record-check-of-streams.md) tightened the 50 ms, and cover plain messages.

# Where a stop is kept

In 0.8.0, 19 places stored an answer to "is this machine stopped, and by whom?", and ten functions derived one, each from its own mix. This is what the [four rules](../docs/internals/stops.md) have made of them. **There is now one answer, but there are not fewer places:** two have gone, and six are new.

## Stored

| In 0.8.0 | Now |
|---|---|
| `actor_stops`, `History::stops` | Gone. The upgrade reads them once. |
| | New: `stop_tables`. **It alone says which stops stand at an actor.** |
| The rules' cells | They gate messages, and follow the table. |
| `stop_dates`, `stopped` | They order resumes against stops. |
| `set_stops` (three lists), `set_facts`, `set_chores`, `set_holds` | As before: what a set owes its joiners. |
| `additions::Question` | As before. It gathers the members' rows for a new one. |
| Owed alarms, `latched_stops` | As before. New beside them: `alarm_trips` with its index, which says whose trip a replay closes, and `stop_turns`, by which a copy is known. |
| `may_owe` | One of the three values of `Gateway::inheritance`, which also took over a fact that 0.9.0 had added. |
| `Untold`, the gate's `open` and `debts` | They carry the whole `Stop`, and each kept another part. New beside them: the sender's `Late`, and a shard's copy of it in `late_sends`. |
| The client's `Broadcasts` | As before. |
| | New: `late_fences`, the [dates](stops-by-date.md) that supersede a late stop's predecessors. |

## Derived

| Question | In 0.8.0 | Now |
|---|---|---|
| Which stops stand? | `Holders::standing`, `unlisted`, `holders::has`, `Inspector::actor_stops`, `set_of`, `is_same`, `recorder::latching` | `State::stop_rows` |
| Does this resume end one? | each of those for itself | `Resume::may_end` |
| May it command its machine? | `is_held`, `is_barred` | `is_barred`, from the rows. Holds are apart. |
| What does a new member get? | `Stops::of` | `passed_on`, from the rows. `Stops::of` adds holds and owed default stops. |

## What was to go, and stayed

| Mechanism | Why it is needed |
|---|---|
| `came_now` | A member runs a stop that is in time even if a later resume has overtaken it. Dated by its call, that stop would leave the member stopped and its set running. |
| `StandingStop` | It was only a misleading name for a joiner's default stop, and is now `JoinerDefault`. |
| The client's stale broadcasts | Only the sender knows whom it has left out. Without them a new member gets [no stop at all](bugs/0.8.0/late-2.md). |
| The gateways' own fences | The lease alone is safe, but an addition would wait 12 s whenever a neighbouring zone is cut off. [Eight tests](gateway-lease.md#wrong-guesses) failed so. |
| `LineChange::Succeeded` | It is the change that clears `inheritance`, and no state of its own. |

The first three were judged by reading.

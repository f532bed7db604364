# admitted-12: a zone that is ordered to start ignores a closed interlock

Status: limit, since the operator has told the zone not to ask

Found by an outside test of admitted bugs (a model). A second `enter` was delivered, in 4 of 4 runs.

Cause: a rule that has left the file is known only to nodes that the zone cannot reach.

Why it is open: the zone has the files and packets of the first zone of a new port, so it cannot know which messages to hold. Holding all would make the order useless. Its machines start stopped or held.

The argument was checked again, against three ways round it. None was built.

| Way | Why it fails |
|---|---|
| Hold every ordinary turn until a briefing or a second order | A new port needs that order too, and after it the `enter` runs. |
| The order's client brings the briefing | It can be cut off with the zone, as it is in the script. |
| The old nodes refuse the edit | The new zone never hears that. |

The script fails if the turn is delivered, whether or not a command follows. It still does, and its control passes.

Test, expected to fail: `rule_edits::a_new_zone_that_is_ordered_to_start_alone_obeys_it_at_once` in `crates/tidegate/tests/api`.

Cost: none.

Since 0.8.0 all its machines are also [held](../../restart-hold.md) until a second order.

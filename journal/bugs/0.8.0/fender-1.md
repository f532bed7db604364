# fender-1: lists of sends lost committed sends, and misordered records

Status: fixed

An outside test (a model) found five bugs in an unreleased fix of [backlogs-5](../backlogs-5.md), which posted a large turn's sends and records in slices after it had counted. None took a fault, and none showed with 1,000 sends.

| Seen | Cause |
|---|---|
| After a turn of 6,000 sends was `Delivered`, a safety handler sent one control message to the same target. 1,504 and 6,992 of 24,000 sends were then `Missed(Superseded)`. | To safety turns the turn was still open. |
| A stop's record came before that of a turn which was `Delivered` earlier, in 6 of 6 rounds. | A safety turn's records did not wait for the list. |
| `subscribe --no-follow` lacked such a turn's record, with no gap. | A record entered the ring only with its slice. |
| Messages of 30 ms to such an actor were accepted, and 12 of 16 missed. | Admission did not know that the list held it. |
| `--latest` kept an actor that `apply` had retired, in 2 of 12. | Its record was posted after the retirement. |

The lists are gone, and are kept as [a patch](../../send-lists.patch). Listing nothing for a type with a safety handler would have ended only the first two, and spared no machine's turn. Cost: backlogs-5 is open again.

Test: `testing/bugs/run.py fender-1`.

# latest-1: a `--latest` reader that is behind misses the last record of an actor that has retired, and gets no gap

Status: fixed

Found by reading, as a second case of [jobs-9](jobs-9.md). 0.8.0 has it too.

**Cause.** An actor's latest records leave the state when it retires. A reader that was behind the ring got only that table.

**Fix.** The state keeps, for each topic, where the last such record was. A reader from before that place has the files searched for retired actors' records. If retention has dropped any of that stretch, it gets the gap `dropped`. A reader that begins with no cursor is given how things stand, as before, and then misses nothing that is published after its first page.

| Option | Verdict |
|---|---|
| Keep the records in the state | Spawned actors retire without bound. |
| Always give a gap | A display would have to start afresh for a record that the files have. |
| Search for new readers too | A new display would get every job of the last seven days. |
| **Search from the reader's place** | Chosen. |

**Cost.** One small change in the log for each retirement, and a table of at most 257 rows. A reader that is behind a retirement in its topics waits for the search, and may get a record for each 8 MiB. Retirements from before the upgrade left no note.

**Test.** `topics::a_reader_of_the_latest_that_is_behind_gets_a_retired_actors_last_record_or_a_gap`, in the simulator's contract.

# core-4: one large turn, or one contained crash, ended runs until the leader changed

Status: fixed

An outside test (a model) found it in 0.8.0. After one turn that filled its actor with 100 kB, each message cost the leader 2.2 times as much. After one stack overflow it was 3.8 times.

| cause | fix |
|---|---|
| A run noted that an actor's state took over 40 KiB of the log, so the next had room for no actor. Only a run could lower that estimate. | A run always has room for one actor. |
| Any record of a crash kept all turns from being plain or in a run, and records went only at the next crash. | Only a handler that is paused at present is kept out. |
| Found while fixing these: one long turn ended runs and plain messages in its whole shard for a minute. | Only its own actor is kept out, while it waits for the long turn's worker. Plain messages and runs now note their windows, so they still keep long turns away from urgent messages. |

It costs nothing that was measured.

Tests: `runs::runs_come_back_after_a_large_turn_a_crash_or_a_long_turn`, and `testing/bugs/run.py core-4`.

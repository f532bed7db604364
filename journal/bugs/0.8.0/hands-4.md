# hands-4: after a restore, the first answer to a client that kept running is thrown away

Status: fixed

Found in 0.8.0 by an outside test (a model).

- **Kind:** crash or hang. The actor is told the truth. Step 1 of the manual is to stop the clients.
- **Takes:** A client or gateway runs through a restore, and has had replies or ordinary commands since the backup.
- **Seen:** Seconds after the release, on a healthy cluster, its first question is handled and never answered. The actor gets `Refused(Restored)`. In one run by hand, two gateways lost their first moves so too, which the script's gateway does not. Later ones pass.
- **Cause (inferred from that reason):** The shard's stream to the client has gone back. It learns so only from the receipt of its first new message, and refuses that one.
- **Runs:** 6 of 6. Control: 0 of 4.

Fix: the first leader after a known loss moves all streams to clients, and the start of new ones, to twice the wall clock's microseconds. A client already follows such a jump.

| Other way | Why not |
|---|---|
| Ask the clients first | The shard does not know them, and numbers an answer before it could hear. |
| Send the refused message again | It would come after later ones. |
| Have the client forget its streams | A command that it took before the backup would be reported as refused. |
| A fixed or random jump | The same backup may be restored twice. |

Cost: about 6 more bytes in each frame to a client, and 12 in its receipt, in a shard that has had a loss. If the hosts' clocks have gone back since an earlier loss, or no disk shows the loss, the first answer is refused as before.

Test: `restore::a_client_that_runs_through_restores_of_one_backup_gets_the_first_answer_of_each` in `crates/sim/tests/contract`, and `testing/bugs/run.py hands-4`. `a_client_that_runs_through_two_restores_gets_the_answers_of_each` no longer repeats its first question.

# ledger-7: if a repeat's packet is lost, its job still runs after its sender's stop, and the machine is handed the move

Status: fixed

An outside test (a model) found it in 0.8.0. A feed died while its job waited for a rule. Its next run repeated the job, and that packet was lost for 25 ms. It then stopped the machine. Both were `Delivered`, and the gateway got `stop` at 22 ms and `drive` at 174 to 1,078 ms, in 5 of 5 runs.

**Cause.** The stop fenced the missing repeat by its number. The shard learns an id only when it arrives, so nothing held the first message meanwhile. A repeat that had expired on its way, or was refused as `id_pending`, left the first to run too.

**Fix.** Once a client has sent any id, its safety messages say so. Each logs a fence at its actor, behind which no earlier message with an id from another run of that key starts.

| Option | Verdict |
|---|---|
| The stop carries its sender's open ids | The list has no bound, and a refused repeat would have to stay on it for a day. |
| Every stop of a key supersedes that key's jobs | An operator's `send` would cancel the jobs of a feed that shares its key. |
| **Only a client that sends ids does so** | Chosen. Such clients share their ids, and so are one sender already. |

**Cost.** Such a stop has 24 bytes more, and logs about 40. Of two live feeds with one key, one's safety message now supersedes the other's waiting jobs at that actor.

**Test.** `send_ids::a_stop_supersedes_the_job_whose_repeat_is_lost_or_was_refused`, in the simulator's contract, and `testing/bugs/run.py ledger-7`.

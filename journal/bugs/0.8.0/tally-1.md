# tally-1: a job that a client's second sender repeats runs after that sender's stop

Status: fixed

An outside test (a model) found it in 3 of 3 runs, and 0.8.0 has it too. Sender 0 sent a job, which waited. Sender 1 repeated it, that packet was lost, and sender 1 stopped the machine. The gateway got `stop` at 22 ms and `drive` at 43 ms.

**Cause.** The fence of [ledger-7](ledger-7.md) spared the stop's whole client, though the stop's own place in the order covers only its sender.

**Fix.** A client notes which sender has repeated another's open message. That sender's safety messages to that actor say so, and their fence spares only that sender. To do so for every sender was rejected: one that sends safety heartbeats would cancel all the jobs of its neighbours.

**Cost.** A client keeps a row for each open id. Such a stop also supersedes the other senders' further waiting jobs with ids at that actor, as it does those of another connection. A trip's stop that comes after its deadline still spares its client's other senders.

**Test.** `send_ids::so_it_does_another_senders_job_but_only_if_its_own_sender_has_repeated_that`, in the simulator's contract.

# winch-3: a running button keeps an addition that the cluster has lost, and its stop skips a running machine

Status: fixed

An outside test (a model) found it before the release of 0.9.0, and in 0.8.0. A button followed an addition, which a restore or `--accept-loss` then lost. Another machine was added. The button's stop was `delivered` for the old members, and the new one drove.

**Cause.** A client calls with the oldest cluster of its lineage, so that nodes which are behind take it. So did nodes of another line. The client then kept its own actors, since the new head's step was no higher, and their count satisfied the new line's fence.

| Option | |
|---|---|
| The client takes the smaller layout | Its program still holds the numbers of lost actors and endpoints, which now mean others. [winch-6](winch-6.md) is that. [A patch](../../following-a-loss.patch) on b8a3933f refuses sends to those numbers, and doubts broadcasts from the first word of the other line. So a button goes on stopping. It passed its two simulated tests, and never ran on real processes. A message that leaves before that word can still reach the wrong actor. |
| The client ends when it fetches such a head | A stop that is pressed as its link returns is confirmed before the fetch. |
| **Nodes refuse it** | Chosen. It is what they already do to any client with other actors. |

**Fix.** A client's Hello also names its latest cluster, and the rank of its version. A node that lacks that cluster, and is not behind, refuses. A session can outlast `--accept-loss`, so a client that fetches a head without its actors ends its sessions and calls again. `status` fails with `client_stranded` and the key's name. If the same actors are added again, the client is taken back. It then compares steps of growth only within one line, since a restore uses their numbers again.

**Cost.** Until it is restarted, such a button stops nothing, where it used to stop some machines. Each of its stops fails. A session that outlasts a loss can still confirm a stop during the one round trip of the fetch, if a machine has been moved back or added by then.

**Tests.** `trust::a_client_that_has_grown_is_taken_…` and `trust::a_client_that_insists_…` in the link, and `testing/bugs/run.py winch-3`. Four of that script's forms ran on 48287d8d, and all failed. The outside test's own scripts wait for a healthy cluster, which they no longer get.

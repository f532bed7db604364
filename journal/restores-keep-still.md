# What keeps a machine still across a restart or a restore

Outside tests of 0.8.0 moved a machine in three ways, each in 4 of 4 runs: by the release of another zone ([user-1](bugs/0.8.0/user-1.md)), by a restore that forgot its parking ([admitted-3](bugs/0.8.0/admitted-3.md)), and by a move that had been cancelled ([vault-4](bugs/0.8.0/vault-4.md)). The options below were weighed by reading. Only the chosen ones were built.

## Visitors

An operator checks a place, but a hold belonged to a shard.

| Option | Why not, or why |
|---|---|
| `release --zone` lists the visitors, and refuses without a flag. | It does nothing if only the visited zone restarts. |
| Add the hold to the owners' answers to a new leader's check. | Those answers carry no date, so a late one could end a later hold. They also go by set, and a terminal may have a thousand. |
| **One fact for each primary owner, in the visitors' shard.** | The words grow with the pairs of shards. The fact's time tells one hold from the next. |

A held owner remembers who has asked, and answers them at its release. So the question needs repeating only once a second, and a release is still prompt.

## Parkings

| Option | Why not, or why |
|---|---|
| `restore` warns. | A warning keeps no machine still. |
| Keep parkings in the layout. | `park` would need a majority of all nodes, and fail in a zone that is cut off. |
| `restore` writes them into the state. | The three hosts must write the same state, and may have different notes. It would also miss an accepted loss. |
| **Each node keeps a note, and tells the leader of what its replica lacks.** | One surviving note is enough, on any node, after any kind of loss. |

A first draft dated each note by the shard's last loss, to tell a lost parking from one that had ended. Logging when each parking ends is simpler: the note is then a plain list, and the leader alone decides.

## Waiting messages

Having senders withhold the time of a message with an outcome is not enough. The sender may not have heard the outcome, and a shard whose third clock ran on asks nobody. So a known loss now always loses the time, and the path of a long power cut ends every waiting message.

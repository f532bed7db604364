# What a client with a valid key can cost a shard

## The problem

Every limit was for one stream, and a client can open any number. Reading the code showed five ways past them. `screen::tests` now plays each with hand-made frames, apart from the last, which `state::outboxes` and `endpoints::a_gateway_that_was_forgotten_while_away_gets_each_later_command_once` cover.

| A client could | Cost |
|---|---|
| never acknowledge outcomes | 2.8 million of 32 bytes for each stream |
| say that millions of its stops had expired | all of them filled in one step, since a safety stream had no slice |
| leave a gap before its messages | 12 MiB for each stream; for a stop, takeover after takeover |
| claim that each stop overtook other messages | a fence for each, for up to a day |
| merely be answered by an actor | an empty outbox, for good |

## Choices

None of the other options was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are outcomes limited? | A stream may hold as much as is still free of one pool, and small streams have a reserve. Higher priorities see a larger pool. | A lower limit for each stream would refuse a lone client's load that the documented limit allows. A plain total lets one client shut out all others. A quota for each key needs the key's name in the log. |
| What happens past that? | The stream waits. | A refusal is an outcome too, and must be logged. |
| When does a follower bid for a stop? | Only if a sound leader could have logged the frame. | A rate limit on takeovers would also delay the real stop that comes next. |
| How is an outbox forgotten? | New streams to clients start above the end of every forgotten one. | Starting again at zero makes a client that was only cut off take new commands for repeats. Numbers taken from the log's index would change how old logs replay. |

The high-water mark is an empty outbox under a shard number that cannot exist, so snapshots keep their format.

## What is left

Thousands of connections can still fill the reserve, for their own priority and those below. Revoking the key ends that. A client that talked only to followers used to cause takeovers too ([takeover.md](takeover.md#a-client-that-the-leader-has-never-met)).

## A connection that ends

Open tickets used to wait for ever. Ending them at once as `Unconfirmed` would be false: that outcome says that the message can no longer start, and an accepted one can until its deadline. So the waiter itself keeps a timer for the deadline. A message that had not left is also called `Unconfirmed`, because a stream that was rerouted no longer knows which had.

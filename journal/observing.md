# Seeing into a cluster without costing a stop

## The problem

An operator needs to know why a message failed and how near stops come to their deadline. But the I/O thread that would tell is the one that carries stops, and failures come in floods just when it has least time: an overloaded `plain` drill refuses about 900,000 messages a second.

## Choices

| Question | Chosen | Not chosen, and why (none of these was built) |
|---|---|---|
| How does `status` reach a node? | A question frame on the lazy lane of the existing link. | HTTP on each node would need a second kind of key and an open port. |
| How much may watchers take? | One answer a tick for each node, one open question for each client. | Answering on arrival lets one envelope of questions take a whole cycle. |
| Which failures are kept? | 16 of each priority, outcome and reason. Past 32 uncommitted ones, a failure is only added to the count of the last of its sort. | In one ring, a bulk flood pushes out the one failed stop. |
| When does a failure count? | When its entry commits. | At the decision, a leader that wakes from a pause reports as expired what its successor delivered. A simulator test shows that it does decide so. |
| When was a message accepted? | One mark for each step that leaves accepted messages waiting, looked up on failure. | A time in every agenda item is paid for by delivered messages too. |
| Who times stops? | The leader, from the send to the commit, on its fast clock. | Only senders see the whole trip, but they are other people's programs. Probe stops would stop cranes. |

## What was wrong at first

- The page showed no failed stop in a demo in which the checker found two confirmed late. Stops that one leader runs and the next commits were timed by nobody, and they are the slow ones; that is the likely cause, though that run was not traced. The successor now times them from the frames that it was watching. In a later demo with three late zone stops, the page had shown four late recipients by its tenth second. The two count different things, and the sender's word stands.
- That overshot. A demo's page showed five failed stops while the sender had every one within 5 ms: two vouchers had finished the stop, and the successor timed it until its own first commit. It now takes the time at which it vouched, unless the sender went on asking.
- With 200 nodes the page was almost four screens long, and the zone that was down was on the third. It now has an index of zones.
- Takeover marks were drawn from the last hundred events, which in a storm cover one second. They now come from the counter.
- The drill report drew each second's figure at the second's start, so latency seemed to rise before the fault. It now draws steps.

## Green must mean known to be well

In 0.3.0 "healthy" meant only that shards had three replicas. So it held while every stop of a zone failed, and again once a dead node's seats had moved. The page summed failed stops over the nodes that answered, which with none answering is a green 0. Prometheus's `increase()` of a series that is born at 1 is 0, so the advised alert missed each first failure.

| Question | Chosen | Not chosen, and why (none of these was built) |
|---|---|---|
| How does a new fact reach operators? | A constant beside the code that knows it, and one call. | A field for each fact needs edits to the status frame, the table, the page and the metrics, and one is forgotten. |
| How does a trouble end? | It lapses unless it is reported again. | With `set` and `clear`, a lost lead or an early return leaves it standing, and one shard clears another's. |
| How long does a failed stop count? | A minute: four scrapes at 15 s. | Until the next good stop: one crane's success hides its neighbour's failure. Until acknowledged: that needs stored state, and is the alert manager's job. |
| Who knows of a stop that reached no node? | Its sender tells a live node until one has noted it. | Nobody, as before: a client that is cut off from a zone saw every stop fail beside a healthy cluster. |
| `not_a_member` | Left out of the counts. | Another `outcome` label would still match the alerts that users already have. |

The limit of a minute is real: where stops are rare, the cluster is green again although the next would fail the same way. An endpoint with no gateway is not a trouble until a stop to it fails, since a new cluster has none.

## Measurements

All on one shared 32-core machine at a load average of 25 to 100 from other work, release build, data on tmpfs, runs alternating. The noise is larger than most differences.

Three nodes, 700 stops of one carrier through `send`, four pairs. Watched means ten live pages and about 1,300 scrapes of `/metrics` a second.

| | failed | p50 ms | p99 ms | slowest ms |
|---|---|---|---|---|
| alone | 0 of 2,800 | 1.18 to 1.38 | 1.6 to 2.1 | 4.3 |
| watched | 0 of 2,800 | 1.34 to 1.50 | 1.9 to 3.8 | 6.3 |

`two-zones` cut to 8 s, five pairs of 837 zone stops each:

| | late stops in each run | p99 ms in each run | cores |
|---|---|---|---|
| alone | 1, 0, 0, 0, 1 | 15.2, 9.7, 8.7, 8.9, 11.1 | 3.95 to 4.06 |
| `--live` | 0, 0, 0, 2, 0 | 11.0, 4.4, 11.5, 13.1, 5.3 | 3.67 to 4.26 |

`overload` was first tried on a busy machine, where it seemed worse with `--live`: 97.6% and 93.9% of stops against 98.2%, and once 9%. Later pairs ran at the same moment on 15 cores each, so that both met the same disturbance. `--watched` made 3,100 to 4,300 scrapes, about 300 page updates, and 116 to 148 rounds of `status` and `explain`.

| stops on time, of 1,961 | alone | `--watched` |
|---|---|---|
| d519b67, beside a compiler; both had late reports | 1,279 | 1,273 |
| d519b67 | 1,958 | 1,960 |
| 50e30dd | 1,961 | 1,961 |

In the simulator, twenty watchers that ask every millisecond make no stop late across a kill. It does not charge for the time that an answer takes, so that shows only that the protocol is not disturbed.

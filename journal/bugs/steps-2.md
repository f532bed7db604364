# steps-2: a machine with no trip that joins a stopped set during the upgrade is not stopped

Status: fixed

0.5.0 stored no members of fixed sets, so the first start of 0.6.0 cannot tell that the file has put a machine into one. It gave every member its trip's default stop. A machine with no trip has none, and could drive in a set that was stopped before the upgrade.

We looked for a recorded fact that would spare a port which has edited nothing:

| In the data of 0.5.0 | Why it does not tell |
|---|---|
| `layout.txt` | It has the first members of changing sets, and nothing of fixed ones. |
| `keepers.txt` | It names actors only for shared rules. |
| The stops that have had no resume | Without a trip, any message can be the stop. The stopped members may also be in other shards, or have left the set in the same edit. |

So the upgrade bars the endpoints without a trip of every equipment actor in a fixed set, as a restore does. That includes endpoints that such an actor's shard commands and nobody owns. Machines in no set, and planning actors, are left alone. The price is one command, `tidegate resume --all`, which `status` names. A safety message named `resume` also frees its actor's own endpoints.

Test: `stored::one_with_no_trip_has_its_endpoint_barred_instead` in `crates/tidegate/tests/api`.

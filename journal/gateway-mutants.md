# Whether the swarm of gateways can fail

`gateway_swarm` holds what the cluster says of a machine against what its gateways were handed. It used to release the machines on every seed of a site that could be restored, so a needless hold would have passed there. It now does that, and excuses a held move, only after a restore.

It passed seeds 20,000 to 22,999 at d46834b3. Then six fixes were taken out, one at a time:

| Mutant in `crates/sim/mutants.toml` | Seeds of 0 to 149 that fail | The first | In the default suite it fails |
|---|---|---|---|
| `a-stop-overtakes-only-its-own-line` | 64 | 0 | the swarm |
| `one-gateway-brakes-for-all` | 50 | 2 | the swarm |
| `out-of-touch-brakes-nothing` | 39 | 5 | the swarm |
| `out-of-touch-bars-nothing` | 10 | 23 | `lost_touch` |
| `trips-end-with-their-attachment` | 0 | | `open_trips` |
| `a-receipt-names-no-command` | 0 | | `named_answers` |

So the swarm misses two, which only scripted tests catch. By reading, the first needs the replica that saw the trip to lose its disk as well. The second needs a receipt to outlast a restore, and meet a new command of its number.

## A stop just before a first gateway starts

We suspected that, with no quorum, such a stop leaves no default stop. `open_trips::with_no_quorum_the_latch_follows_any_trip_that_a_first_gateway_is_handed` sends one at nine moments around the gateway's first request, and then kills the gateway. Every trip that was handed over was latched. A stop that tripped nothing was not called braked, and nothing is promised for it. No change was needed.

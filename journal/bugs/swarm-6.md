# swarm-6: a few fresh seeds fail

Status: open

Found by searches of fresh seeds, and not traced. Later changes may have shifted them.

| Seed | Of | Has |
|---|---|---|
| 500010113 | 200 with short links | a failure that involves groups |
| 91000017 | 250 with faults | a failure that involves groups |
| 89000620 | an earlier search | late reports |
| 88000774 | an earlier search | a takeover with no fault |

`cargo run --release --example swarm -- SEED` shows one. There is no test yet.

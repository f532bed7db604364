# Three crates below the protocol

## The problem

`proto` had 94,500 lines with its unit tests, and nothing but a test of imports said which of them the log, the rules or the disk needed. `link` and `store` depended on all of it, so an edit of a leader rebuilt them too.

## Options

| Option | Why, or why not |
|---|---|
| Leave it | The import test keeps modules in order, but a reader of `store` still cannot see how little it needs. |
| **Split off the leaves: `base`, `replication` and the rules' engine** | Chosen. They imported next to nothing from above. |
| Also cut the chain from `net` to `node` | Most of 1,600 `pub(crate)` items would become public, and no two parts would compile side by side. |

| Crate | Lines, with unit tests |
|---|---|
| `base` | 5,000 |
| `replication` | 3,300 |
| `rules`, of which 2,000 were there before | 8,400 |
| `proto` | 79,800 |

`proto` exports the moved modules under their old paths. `tables`, and the wire values of gateways and transfers, stayed in it: nothing below needs them, and their methods use the network. An item that was `pub(crate)` became `pub` if it is a type, or if a crate above has its name. Those on types of the public API are hidden from its documentation.

## How we knew that nothing changed

The contract tests and the random rules make 7,384 simulated worlds. With `SIM_DIGESTS`, each gave the same hash before and after.

`bench/cost.py` counts in a build with no LTO across crates, where the split can cost calls. The release profile has fat LTO.

| Instructions for one message | Last published, at an earlier commit | After the split | Budget |
|---|---|---|---|
| `peak` | 40,300 | 41,145 | 41,700 |
| `plain` | 4,000 | 4,095 | 4,200 |
| `stop` | 217,200 | 219,394 | 225,000 |

The commit just before the split was not counted, so up to 2.4% may be its cost. No `#[inline]` was added.

## What nearly went wrong

A program's shapes name Tidegate's own enums, such as `Priority`, and leave out their variants, so that a release can add one. They knew such an enum by the prefix `tidegate_proto::` of its type's name. After the move, every state with such a field would have had another shape than the one stored with it. No simulated hash covers that. A search for the crate's name in strings found it, and a unit test of shapes holds it.

## Readers of old formats

The files that only read what earlier releases wrote are now called `upgrade.rs`, in `replication`, the rules' engine, `leader/sets` and the public crate's `layout`. One module for all would have to see the private fields of four crates.

That is less than was wanted. About 60 files still name an earlier release, mostly for a variant that only old logs have, or a fact that they lack. Converting all of it once, at a shard's first leader, would change what is logged, and so could not be checked by equal hashes.

## Proving a leadership

A leader that answers from what it knows first logs a change that does nothing, since a deposed one cannot commit that. `LogWriter::confirm_leadership` and `reply_when_committed` now do so, and say why. Groups and shared rules have no log of their own to call, and still ask for it by an action.

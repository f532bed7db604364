# Model checks

## The problem

Replication departs from Raft where published protocols have had bugs: votes are not synced, a vote carries log, a restarted disk may be old or empty, and a client may count acknowledgements itself. Groups add rounds and forgetting to two-phase commit. The simulator samples such stories; it cannot show that none is left.

```sh
cargo test -p tidegate-model                      # the quick suite: about 30 s on two cores
cargo run --release -p tidegate-model -- deep     # about 13 minutes on six
.ci/mutants.py testing/model/mutants.toml          # disables replication's rules one at a time
```

## Choices

**The real code, or a model of it.** `Replica` can be cloned and hashed and has no timers, so the check drives the real code. So can the groups' `Coordinator` and `Participant`. They have timers, so time stands still apart from a few jumps to the next alarm. Until they were components, their rules were restated in the model, which knew neither grants nor a second group.

**A search of our own, not stateright.** One step here contains many choices: each envelope that it causes may arrive, be lost or be delayed. Straight-line code that asks for each choice, under an odometer that tries every answer, avoids storing the states in between. The same code takes random walks. stateright was not tried.

**Paths in the frontier, not states.** The first search kept states, and did 43,000 a second on eight threads, against 28,000 on one. Every copy touched the reference counts of a few shared byte strings. Rebuilding each state from its path on the thread that expands it gave 150,000.

**Any stretch of the log, not the leader's cursor.** A leader may send any stretch at any time, which includes what the real cursor would send and takes the cursor out of the state. One check fell from 193,492 states to 56,578.

**Walks as well.** Exhaustive bounds stay small: each further takeover multiplies the states by 20 to 270. With even odds, 100,000 walks found nothing wrong when either duty of the link layer was dropped. Giving each walk its own odds for each kind of fault found both.

## Results

No violation remains in these. The flags are those of `tidegate-model replication` and `tidegate-model group`.

| Replication | States |
|---|---|
| `--takeovers 2 --proposals 1 --unheard-acks` | 370,449 |
| `--takeovers 3 --instant-syncs` | 214,281 |
| `--takeovers 1 --delayed 2` | 785,689 |
| `--takeovers 2 --restarts 1 --bad-disks 1 --delayed 1 --instant-syncs --unheard-acks` | 10,689,791 |
| `--takeovers 1 --restarts 3 --bad-disks 2 --epochs 1 --instant-syncs --unheard-acks` | 902,038 |
| `--takeovers 1 --restarts 2 --bad-disks 1 --epochs 1` | 3,870,483 |
| `--restarts 3 --bad-disks 2 --epochs 2` | 8,652,981 |
| `--cold --epochs 1 --restarts 1 --bad-disks 1 --delayed 1` | 1,888,415 |
| `--proposals 1 --restarts 1 --bad-disks 1 --snapshots` | 288,334 |
| 2,000,000 walks, with up to 12 takeovers, 8 restarts, 4 bad disks and 6 delayed envelopes | 262 million steps |

| Group | States |
|---|---|
| `--held` | 79,374 |
| `--takeovers 1 --ordered` | 149,935 |
| `--retries 1 --failures 1` | 148,797 |
| walks with two groups, recalls, rounds, three takeovers and deposed leaders that run on | 1.6 million steps |

Those counts are of the first version of the components. Each further bound makes too many states, so most of the check is walks. Its three finds are in [group-bookings.md](group-bookings.md).


Replication's counts are of 397f9dc, where a repeated bid names the same term. A run that was cut short had suggested that this made the states endless. It does not: no count grew by more than a sixth, and the suite took 755 s on six busy cores. Half of that goes to the two largest checks of replication. A profile of a smaller one showed no hot spot.

The check found one bug. A healthy replica that could not vote, because its new epoch was not yet synced, answered a bid with a bid of its own. Two such replicas outbid each other without end until a sync finished. It now stays silent (`on_bid`).

It also showed a duty of the timers. A replica that probes after an election of all three is won, but before the winner's first entry reaches it, starts another such election. Probing faster than that would keep a shard from ever starting.

## Teeth

- The tests drop each of replication's three assumptions (one bad disk at a time, and the two duties of the link layer) and each of the five things that a group's leader must hold back until a commit, and require a counterexample.
- `testing/model/mutants.toml` disables 24 rules in the real replication code. The quick suite catches 23. "An election of all three needs all three" takes the deep one.
- It also disables ten rules in the real group code, and the quick suite catches all ten. Three more edits gave no counterexample and are not in that file: counting an ordered group's yes from another attempt, obeying a hand-on from another attempt, and letting the decider refuse an accepted group. Other rules seem to cover for each, but the safety arguments use them.
- Two more edits gave no counterexample in 180,000 walks each, and are not in that file: letting a replica acknowledge while it catches up, and letting an election of all three go on after a voter restarts. Both rules seem to be caution that safety does not need. They stay.

## What is not checked

- Anything beyond the bounds, except by sampling.
- Timers. "Recovery can finish" means that one fair schedule finishes from every state, not that the shard's own timers find it.
- More than one bad disk among *all* nodes, former members included, and so when a shard may start with empty replicas. Scripted tests found two bugs there.
- When a shard changes its members. The change itself is checked: see [membership.md](membership.md).
- Contents of snapshots, and the undoing of entries in a shard's state.
- Clock error in groups: every shard has the same time. The calendar's arithmetic for ordinary messages, and running a wide group's member again, are left to the simulator.
- More than two groups at once, and any state of two except by walks.

# Changing a program's types while it runs

## The problem

Postcard stores values without their types. In 0.3.0 a state carried a hash of its top-level field names, and a message nothing. Small programs showed what that let through:

| Edit or event | Result in 0.3.0 |
|---|---|
| A variant inserted in a latch's enum | A stopped crane lifted. |
| Two fields of a message swapped | Bay 40, tier 2 arrived as bay 2, tier 40. |
| A state with `#[serde(tag)]` or a JSON value | It counted, and worked until the next takeover. |
| A timer's message renamed | The periodic timer ended, unseen. |
| One node with a correctly migrated latch took a stop, and went down | Every later stop failed, and `status` said healthy. |
| A new build started by mistake beside the old | It was refused, but had rewritten `shapes.txt`, so the old build could not start again. |
| One flipped bit in `layout.txt` | The advice was to delete every node's data. |

## Fingerprints

A type is described by steering its `Deserialize` to one place at a time, so no whole value is built and a type that validates its input is no obstacle. Tracing by building values, as serde-reflection does, needs samples from the user for each such type, and a derive macro would have to be added to every type, those of other crates too. Neither was built.

Two places cannot be passed by name. A map's value is reached through `next_entry_seed`, without a key. A tuple's later items need samples for the earlier ones; the probe tries a few, and if none is accepted the type is refused. Hashing Rust's name for the hidden type was rejected: it changes with the compiler, and misses edits inside.

Things about serde that the tests now pin down:

- Aliases are listed among a struct's fields and an enum's variants, so the lists are longer than the numbering.
- A skipped variant is counted when writing and not when reading, so every later variant is read as its neighbour, by the very same program. Reading back does not show that. The value is checked before it is encoded instead.
- An adjacently tagged enum can be stored by postcard, but hides its variants from the probe. It is refused.

**Where a message's fingerprint goes.** In the payload, as four bytes. The handshake would cost nothing per message, but does not cover timers and messages that wait in a log, or a payload that a third node passes on, and would shut a mixed cluster out altogether. Mixing it into the kind would cost no byte, but JSON senders and rules know only names.

**Every saved state is read back.** A check of the type alone finds `tag` and `flatten`, but not a `try_from` that rejects the present value, or a field that is written and not read. Refusing such types at start would also stop programs that never store such a value.

It has a price. Release builds without LTO on a shared 32-core machine, the best of 15 rounds, in two runs each:

| | 0.3.0 | now |
|---|---|---|
| Saving a state of three small fields | 21 to 26 ns | 119 to 130 ns |
| With 250 numbers more | 0.7 µs | 1.4 to 1.5 µs |
| With 50,000 numbers more | 0.26 to 0.30 ms | 0.43 to 0.44 ms |
| Encoding a small message into a group | 87 to 102 ns | 132 to 134 ns |

## Who may run turns

| Option | Why not |
|---|---|
| Refuse a mixed cluster in the handshake | No upgrade without a full stop. |
| New nodes write the old shape until all three have the new | Needs a backward migration from every user. |
| Switch once all three have it | With two new nodes and one old, the old one is the only one that can lead, and its own restart is an outage. |
| Switch once a second replica *can read* the new shape | That one may write a third shape, and then has no second of its own when the first dies. |
| **Switch once a second replica has the same program** | Chosen. Two nodes always have the adopted program, and replicas need only compare a digest. |

Only a replica whose program is not the adopted one asks the others, so a settled cluster sends nothing for this. The digest covers the handlers too: a new leader could otherwise set a timer that no other replica can take.

A missing handler does not make a replica unfit, as the first design had it. With two new nodes that lack one, and a message of that kind arriving just before the old leader dies, nobody could have run a stop. It refuses a start for a timer, and is reported otherwise.

What the data may hold is recorded in the shard's log, not in `shapes.txt`. A file is written at start, before anyone knows whether the program will ever run a turn, so it forbade going back; and it is not there on an empty disk. The file now only names the program that last ran. That one may always start again, or an old node that crashed after the switch would leave its shards on two replicas.

## What the seeded runs found

`upgrades::seeded_upgrades_under_faults_fail_no_stop_and_misread_nothing` upgrades three nodes in a drawn order, with one drawn fault after each step, under stops with 20 ms deadlines. In its first 1,400 seeds, 2 of about 1.7 million stops failed, against none in 900 seeds with one program. Both times the leader failed just after it had logged the stop, and the fit follower waited its turn behind the one that was never going to bid. It no longer waits. A scripted test of that moment passed without the cure too, so it was dropped.

After that, 1,500 seeds with 1,827,767 stops had no failure. Takeovers had changed in other ways by then too, so that does not measure the cure alone. With the rule of the pair taken out, 17 of the first 24 seeds fail.

## What is left

- Data from 0.3.0 has no fingerprints. The first program that runs it under 0.4.0 is believed, apart from its top-level field names.
- A change of meaning with no change of type, such as metres to millimetres, cannot be seen. Nor can one inside a hand-written `Deserialize` that reads bytes or text.
- A version stays on a shard's record for good, so its migration must too. Dropping one would need a sweep that rewrites every idle actor.
- Two nodes that are both given a program that misreads, on empty disks, leave one that can lead. That is the trouble `lone_program`.

## Results of the tests

Tidegate's own tests change a latch, a state, a message and a timer, with `cargo test -p tidegate`:

| Arguments | Run | Result |
|---|---|---|
| `--test api seeded_upgrades`, with `UPGRADE_SEEDS=0..1500` | Simulated, with a fault after each step | All 1,827,767 stops delivered within 20 ms; nothing misread |
| `--test commands upgraded` | Three processes, with four kills and three planned restarts. Three runs of a test build on a busy 32-core machine. | All 5,466 stops delivered; nothing misread. The deadline is 9 s: confirmation took 2 to 4.4 ms at p99, and one took 20.7 ms. |

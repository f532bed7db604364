# Forward secrecy

## The problem

Sessions' keys followed from a key file and two nonces, so a stolen file opened every recording. [The handshake](transport.md#which-handshake) had been chosen for its 14 µs, against 164 for Noise. It runs on the I/O thread, a restarted node meets thousands of gateways at once, and a new client's first stop waits for one with every node. The aim was Noise, from the `snow` library, with no stop slower.

## The curve

Both ends of `Noise_NNpsk0_25519_AESGCM_SHA256`, on one core of a busy AMD EPYC, as the best of several runs:

| Primitives | µs |
|---|---|
| snow's defaults: curve25519-dalek, without tables | 156 |
| with ring's hash and cipher | 162 |
| dalek with `precomputed-tables` | 122 |
| **ring's X25519 behind snow's `Dh` trait,** with the link's own work and three datagrams | 136 |

No choice comes near 14. Ring was taken, since the link has it already, and it refuses public keys of low order. Its three steps take 23 µs to ask, 59 to answer and 35 to finish.

## Three designs

All were built. In each, a packet without the key is dropped before any work on the curve.

1. **Inline.** Hello and Reply are Noise's two messages.
2. **Noise twice.** Hello and Reply are Noise's messages with nonces in place of public keys, which `psk` patterns allow for. The exchange on the curve follows inside the session. This deletes the old handshake. It is [opening-by-noise.patch](opening-by-noise.patch). Design 1 is that patch with `Ephemeral::X25519` in `handshake.rs`, and `Rekey::Failed` for `Rekey::after`.
3. **The old opening, and then Noise.** Chosen.

The programs that measured them are in [forward-secrecy-tools.patch](forward-secrecy-tools.patch). All builds are of the `checks` profile.

On four cores of a full machine, with the builds taking turns:

| | before | 1: inline | 2: Noise twice | 3: chosen |
|---|---|---|---|---|
| opening, both ends (`link_cost`, 4 or 5 runs), µs | 18 to 21 | 173, on the quiet machine | 32 to 37 | 18 to 21 |
| an envelope of 100 bytes, both ends, µs | 0.77 to 1.09 | | 0.74 to 1.10 | 0.77 to 1.07 |
| a whole `send` of one stop, 3 nodes, median of 300, ms | 17.2 | 18.0 | 17.5 | 17.0 |
| the same with 40 nodes | 36.2 | 42.7 | 37.7 | 36.9 |
| its processor time with 40 nodes | 17.2 | 21.4 | 17.9 | 17.4 |

The quartiles of those times lie 2 ms from the median with 3 nodes, and 5 ms with 40.

On a machine with 32 cores and no other work. In the *storm*, 2,000 new clients call all of three nodes at once, every second, while another sends a stop every 2 ms. In the *drill*, 200 nodes serve 1,260 gateways and 100 zone stops a second, and every 2 s one node is killed and restarted.

| | before (1 run) | 1: inline (2) | 2: Noise twice (2) |
|---|---|---|---|
| storm: until all sessions are open, ms | 86 | 416, 430 | 105, 107 |
| storm: stops' p90, ms | 0.71 | 2.9, 3.5 | 0.73, 0.98 |
| storm: stops' p99 | 4.0 | 9.5, 7.2 | 4.6, 5.4 |
| storm: the slowest stop | 14.8 | 21.3, 23.4 | 10.9, 11.5 |
| drill: ready after, s | 2.98 | 3.28, 2.86 | 2.83, 2.85 |
| drill: stops on time, of 599 | 599 | 599, 599 | 599, 599 |
| drill: stops' p99, ms | 3.8 | 4.1, 3.2 | 3.1, 3.2 |
| drill: the slowest stop | 4.7 | 6.5, 3.7 | 10.6, 5.5 |

Three earlier rounds of that series are left out. The machine's host withheld its cores for 480 to 1,600 core-seconds in each, and no build's drill became ready.

The chosen design ran on the four cores of the full machine, four times in turn with the build from before. Its drill has 6 nodes, 210 gateways and 20 stops a second, with the same restarts.

| | before | 3: chosen |
|---|---|---|
| storm: stops' median, ms | 1.0 to 1.4 | 0.9 to 1.5 |
| storm: stops' p99 | 19 to 27 | 18 to 29 |
| storm: stops not delivered, in all | 23 | 21 |
| storm: until all sessions are open | 174 to 305 | 239 to 338 |
| drill: ready after, s | 1.04 to 1.28 | 1.09 to 1.29 |
| drill: stops' median, ms | 3.4 to 4.9 | 4.2 to 4.6 |
| drill: on time and braked, of 472 | 471 and 470 | 471 and 471 |

There the storm's 2,000 clients share the nodes' cores, and their own 6,000 first steps take about 150 ms of them.

Design 1 makes stops late. Design 2 costs 7 µs more at each end, which is a fifth more time for a storm, and by that figure 1.4 ms for a new client of 200 nodes. Noise's key schedule takes 19 HMACs at each end where ours takes 5. A resolver with a faster HMAC and lazy ciphers might halve the difference, by a profile, but would be more of our own cryptography than it deleted. And Noise with a constant for its `ee` is no reviewed protocol either. So the old opening stays, and guards only the first moments of a session.

## How the keys change

| Choice | Why |
|---|---|
| New keys within the session, told by one bit of the counter | A second session would reach the protocol as news, change the list for recalling clients, and count twice against a node's room. |
| The present datagrams, with keys from Noise's split | Snow's transport has no room for [the salt](../crates/link/src/session.rs), authenticates no header, and copies each datagram. |
| Steps on the I/O thread before it sleeps, 2 ms apart, or 50 ms while it is busy | A step is a tenth of one slice of reading, and they take at most 3% of the thread. A worker would add a thread to each client. It was not built. |
| Steps ride on the ticks, and bring no wake-up sooner than a tick away | A wake-up costs about as much as a step. |
| The exchange begins 50 ms after the opening | A stop that opened the session has landed by then, and a brief command causes no work on the curve. |
| A ticket for later sessions of the same two runs | Every doubt opens a new session, and so does a forged "no such session". Each would else lose the protection, and cost another exchange just when the node is overloaded. |
| The first opening key is kept, at about 550 bytes | The initiator cannot know when the last datagram under it has come, without a fourth message. |

The simulator charges no processor time for a handshake, and has no exchange. Its three datagrams of at most 80 bytes, once for each pair of runs, are missing from simulated narrow links.

## The test

`crates/link/tests/link/secrecy.rs` has an eavesdropper with the key file, who derives keys by its own code. It reads what was sent before the exchange, and the exchange itself, and nothing after. If the curve's result is replaced by zeros it reads everything, and likewise if a later session leaves out the ticket. Both faults are in `crates/sim/mutants.toml`.

## Wrong guesses

- That the responder need not repeat its answer, since any later datagram tells it to switch. After a simultaneous open each end sends in the other's session, so one lost datagram left it on its first keys for good. A random test found that within four cases.
- That Noise without a curve would cost what our handshake does.
- That the build from before was 4 ms slower at every `send`. It was only the larger file, which had kept its debugging information.

## What is left

- Brief commands, and the start of a backup, have no forward secrecy. `backup` could wait for its exchanges, at about 0.1 s on a small cluster.
- A start of 1,000 nodes was not measured.

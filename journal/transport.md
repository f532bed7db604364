# Transport

## The problem

Messages go over UDP, because one TCP retransmission outlasts a stop. That leaves authentication, encryption, replay protection and fragmentation to us. Two needs are unusual:

- Recovery forgets a replica's votes when it sees a new run of that replica. If a delayed handshake could bring the old run back, forgotten votes would count again.
- A thousand processes start at once, and every client connects to every node. A handshake runs on the I/O thread, where a stop may be waiting.

## Which handshake

Both ends of one handshake, on one core of an AMD EPYC, release build, one run each:

| option | CPU time | forward secrecy |
|---|---|---|
| Noise `NNpsk0` by `snow` 0.10, default backend (a throwaway loop of 2,000) | 164 µs | yes |
| two nonces, HMAC and HKDF by `ring` (`cargo run --release -p tidegate-link --example link_cost`) | 14 µs | no |

A restarted node of a 1,000-node cluster hears from every peer within milliseconds. Its half of those handshakes is about 80 ms with Noise and 7 ms without. The symmetric handshake was chosen. The price was no forward secrecy, and a composition of our own. [An exchange that follows the handshake](forward-secrecy.md) has since bought the first back.

QUIC datagrams were not built: they bring a congestion controller and a queue in front of safety traffic, and one socket for all lanes.

## Which run is newer

Runs have random numbers, since a disk may be stale and a wall clock wrong. So nothing in a handshake says which of two runs is newer. The link uses the order of its own events: a completed handshake proves that the peer was alive after our nonce was drawn. Adopting a run drops every nonce drawn before, except those offered to that same run. Whatever completes later was alive after the adoption, and so is newer.

`tests/link/runs.rs` checks this with random restarts on a network that delays, drops and repeats any datagram ever sent. Keeping the pending attempt across an adoption makes it fail, and so does keeping the pending offers.

The argument assumes that two runs of one node never overlap. Replies go only to a node's configured address, which one process holds at a time.

The other duty, that an envelope reaches only the run that it was made for, cannot be kept by the link alone: an envelope may still be in the state machine's queue when the run changes. The shell drains that queue before it announces a session, and drops what `NewSession::allows` forbids.

## Smaller choices

- **One session id for both directions.** A restarted node can then say "no such session" with the five bytes that it was sent. It cannot authenticate that, so the sender keeps its session and only starts a handshake.
- **A client's id is a hash** of its name, its grant and a salt. If clients chose their ids, one could take over another's channels.
- **Client keys are derived**, so issuing one touches no node. Only revocation needs a list.
- **A replay window for each lane.** The lazy lane is read late on purpose, and would fall out of a shared window.
- **Pieces have consecutive counters**, so they need no envelope number, and they go to the kernel as one segmented send.

## Wrong guesses

- The back-off between Hellos grew to 200 ms during an outage and then also delayed the handshake that the restarted peer provoked. That answer now ends the back-off.
- "No such session" was first accepted at any length. Flipping each bit of each datagram showed that one flip turned sealed traffic into that prompt.

## Paths that drop large packets

A tunnel that dropped packets over 1,400 bytes failed most stops under load. The stops were small, but their log entries came
after large ones that never arrived.

| option | why not |
|---|---|
| Only diagnose | Stops fail until someone acts. |
| 1,280 bytes for everything | 18% more datagrams for large envelopes on every sound network, and no diagnosis. |
| Start small, and probe upwards | A route that changes later still loses stops until the next probe. |
| Have the receiver report gaps | Reordering looks the same, and waiting that out takes a stop's whole time. |
| **Urgent lanes at 1,280, and probes for the lazy one** | Chosen. A lost entry is resent on an urgent lane, so a stop needs no detection at all. |

Behind that tunnel, 262 of 262 stops were then on time, and the path was named.

## Marking

On 50 Mbit/s links that bulk had filled, about 50 of 200 stops were on time. With DSCP 46 and socket priority 6 on the safety
socket, all 200 were. The prompt lane is not marked, since it can carry enough to fill the class.

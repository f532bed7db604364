# hatches-5: an actor's new stop tripped nothing after its own shard had lost turns

Status: fixed

Found by an independent test of the gateways (a model), 25 s after `go-on-without --accept-loss` in the sender's zone. The sender was told `Refused(Restored)`, and the machine drove on. Script: `testing/bugs/hatches/restored-senders-stop-never-trips.py`.

Cause: the new stop had the number of one from the lost turns. The gateway remembers its last 256 trips by number, and took it for a copy. Each replica did the same in two more places, whose memory only the next stop clears.

Fix: all three keep when they first knew of a number. A stop that was surely sent after that is another. Adding the sender's epoch to the number would have changed stored commands.

Test: `reused_numbers::a_restored_senders_stop_trips_although_a_lost_one_had_its_number` in `crates/sim/tests/contract`.

Cost: 16 bytes for each stop that a replica remembers, and 8 for each that a gateway does.

# thousand-2: a new client's stop of the whole terminal fails on 1,000 idle nodes

Status: open

Found by an outside test on 1,000 nodes with 2,000 machines. `send terminal stop --broadcast --within 1s --braked` failed in 5 of 17 runs. Once 1,430 stops were refused as `deadline_too_short`, and four runs did not brake every machine.

Cause (read, not shown): the client greeted the nodes in their order, and waited for two replicas of every shard. So the stop and its repeats left amid 1,000 handshakes.

Changed: a client that may stop greets the 200 relays first, and its stop leaves once it has reached those. [Repeats](../../wide-repeats.md) take the relays too. It has not been run on 1,000 nodes since.

Test: `wide_stops::a_new_client_calls_the_relays_first_and_needs_no_others_to_stop_all` shows the change, on 72 nodes.

# outside-4: one record with a wrong time hid others from `--since`

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. After one record from a clock that was an hour behind, `--since 10m` gave none of 20 earlier records.

Cause: chunks of the ring, and files, were passed over by the time of their last record.

Fix: the ring is searched record by record. A record whose time is over a second behind the one before begins a new file, so a file's last time bounds its others. Files that 0.8.0 wrote have no such bound. See [the decisions](../../topics-lose-nothing.md).

Cost: one short file for each such step.

Tests: `a_reader_gets_exactly_the_records_after_its_time_from_the_ring_and_from_files`.

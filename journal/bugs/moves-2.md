# moves-2: a rule's alarm could resume a machine that had left its set

Status: fixed

Found by reading, and then reproduced in the simulator. A demand's alarm sent a resume to a fixed set, from a shard that had not heard that `apply` moved a machine out of it. A message would have been refused by `moves::check_resume`. An alarm skipped that check, and ended the machine's unpaired stop.

An alarm now [says to which sort of set it goes](../live-moves.md#alarms). The test is `growing::moving::the_alarm_of_a_zone_that_has_missed_a_move_resumes_no_leaver`.

Two more wrong answers of this kind were found by reading, and each was reproduced before its fix:

- An alarm's stop from such a shard skipped a machine that had joined the set or been added to it, and nobody was told. See `a_new_member_waits_for_each_shard_whose_alarm_could_skip_it`.
- A shard that had not heard of a new dynamic set called its running first member no member, so the set's stop succeeded. See `growing::unknown_sets`.

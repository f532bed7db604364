# live-copy-1: the drill's copy of a busy directory gives up within one burst of writes

Status: fixed

CI found it once, in `copies_of_a_busy_node_hold_all_that_was_acknowledged_before_them`. A read that races with a compaction looks damaged, and the copy tried only 20 times in a row. Only drills and tests make such copies.

It now tries for 20 s. Cost: a directory that is truly damaged is refused only then. The test is unchanged.

# moves-2: a rule's alarm can resume a machine that has left its set

Status: open

Found by reading, and not reproduced. A demand's alarm sends a resume to a fixed set, from a shard that has not heard that `apply` moved a machine out of it. A message would be refused by `moves::check_resume`. An alarm that is handed over skips that check, so it can end the machine's unpaired stop.

A fix would make that check in `take_over`, and have an unpaired resume's alarm name its set.

There is no test.

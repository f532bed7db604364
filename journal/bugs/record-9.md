# record-9: a power cut dropped an accepted message beside an undecided group

Status: fixed

An independent test that checked a record of clients' requests (a model) found it, with `testing/bugs/record/time_lost_beside_group.py`. An accepted message with an hour left was `Missed(TimeLost)`, though its sender had kept the time.

A leader that has lost the time keeps a party's messages off the schedule while it asks how old they are. A provisional turn holds its actor and cannot wait, so the leader asked about none of that party's messages. Now only the messages with provisional turns are left out of the question.

The test then found that the group itself had no outcome by its deadline. Its decider took each vote from a shard that had lost the time for one that needed a fresh clock sample, and waited for a better one. It now takes such a vote as it is.

The test is `restarts::a_group_that_is_undecided_in_a_full_outage_costs_its_senders_other_messages_nothing`. The fix has no known cost.

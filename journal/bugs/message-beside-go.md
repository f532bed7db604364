# message-beside-go: a cheap message that came in the step of a group's word to go was accepted, and missed

Status: fixed

The simulator found it: seed 277 of `a_group_gives_way_in_time_for_a_whole_backlog` failed once a write at the start had moved the timing. There was no fault.

A cheap message is accepted on the ground that it runs before any hold that has not begun. The word to go started the member at once, but the actor's calendar said "granted" until the group's next review, later in that step. A message admitted in between was promised a place that had gone.

The word to go now marks the calendar itself. The first guess, that the schedule had let the member pass an earlier message, was wrong: the message came second.

The test is `no_message_counts_on_going_first_once_the_word_to_go_has_come`. The fix costs nothing.

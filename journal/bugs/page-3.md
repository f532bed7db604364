# page-3: the live page showed a green 0 for time that it had not watched, and old events as new (also page-4)

Status: fixed

Found by an independent test of the live page and the reports (a model). Its server was paused, or a node restarted within a second.

Cause: neither marked a gap in the counts, and everything was dated when it was read.

Fix: both mark one. Answers that lay unread are dropped. What was gained over a long time counts in no rate, and beyond a minute not at all. Records that are read late are dated by their own time. A node's counts from a pause of under a minute are still drawn at its end.

Test: `counts_are_whole_only_if_every_run_was_watched_throughout`, `what_happened_during_a_pause_is_not_shown_as_happening_now`, `what_is_read_late_has_its_true_age`.

Cost: none.

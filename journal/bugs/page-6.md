# page-6: brakes dropped out of the live page's count unseen

Status: fixed

Found by an independent test of the live page and the reports (a model). It showed 44,169 of 60,000.

Cause: the page's reader fell behind the history, and ignored the gaps.

Fix: a gap, or a reader that is over 3 s behind, makes the figure say that others are unknown. The reader is no faster.

Test: `brakes_that_the_history_has_dropped_are_said_to_be_missing`, and the browser test of counts that lack records.

Cost: none.

# overload-1: messages with falling or equal due times took down every shard of three nodes

Status: fixed

An independent test of overload (a model) found it, with `testing/bugs/overload/lent-deadlines.py`. 8,000 bulk messages caused 172 takeovers in 30 s.

A message lends its deadline to each predecessor that is due later, which is then booked again. So n messages cost n²/2 bookings, in steps that counted only arrivals, and each new leader did it all again.

Lending is now charged to the step's slice, at admission and at a takeover. A message that would lend to over 2,048 is refused. A cap alone would refuse a backlog that is all due at one time, so one that lends to over 16 is booked up to 1/64 of its window early, which serves its successors too (`schedule/lending.rs`).

The tests are `slices::a_message_is_refused_if_a_whole_backlog_would_have_to_be_booked_again_for_it` and, against refusing too much, `slices::a_backlog_that_is_all_due_at_about_one_time_is_accepted`.

It costs those refusals, and a look at the queue's last item for each arrival. A new leader cannot refuse what was accepted, so one inherited message may still lend to more than the cap. So may a group's member.

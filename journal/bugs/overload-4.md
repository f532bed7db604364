# overload-4: reports pass their bound when many sends fail together, worst in a load's first burst (known; here is a cause)

Status: partly fixed

Found by an independent test of overload (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise.
- It takes: no fault and idle cores. 200 actors each send 200 messages with 60 ms, inside their budgets, to a shard that can run 1,000 of them. Or, with a fault, 20,000 sends with one deadline to a paused zone.
- Seen: 24,832 of the first burst's 40,000 reports were late, up to deadline + 168 ms, and 0 to 15,410 of each later one's. With the zone paused, 19,488 of 20,000. A tenth of the load: none. A client with 32,000 messages due together to paused nodes had 15,887 late, by up to 7.5 ms, and 4 of its other messages.
- Cause: nothing reserves time for reports when sends are taken on. `make_room` (crates/proto/src/stream/outbound/mod.rs:101-141) refuses only by memory, by the age of the queue or after a refusal has come back, so a first burst is taken whole, and so is any that follows a pause of 50 ms (`LASTS_ABOVE_BULK`, stream/throttle.rs:13). It waits for the stream's window. `review` (stream/outflow.rs:443-486) then gives up on all of it together at deadline + 30 ms (timeouts.rs:43), even on messages that never left, which could be refused at the deadline or before. Each report is a turn of 2 to 3 us, so the 20 ms that remain hold about 8,000. `head_start` (net/delay.rs:52) looks at late ticks, not at how many are due, and is zero at a load's start.

Now each of an actor's sends with a deadline of up to 1 s books its report (`stream/report_book.rs`). A shard has about 8,000 such sends unsettled that expire within one bound, and refuses more, the lowest priority first and mostly in the sending job. It starts on its reports up to 25 ms sooner when many are due. Booking alone was tried first: 6,250 reports took 30 ms on a busy machine, and a third of them were late. A leader also gives up on at most 2,048 sends a millisecond, where it gave up on any number in one step.

It costs those refusals, even of a burst that would have been delivered, and an earlier `Unconfirmed` when thousands are unsettled at their deadline.

A first version gave every job the means to refuse. That showed that such a job's hang was never counted against its actor, so a sender that kept trying cost a thread each time. It now counts (`hangs::even_where_its_jobs_may_refuse_sends`).

To book far deadlines would refuse every wide broadcast, and a client books nothing. But a message that has never left can be refused before its deadline. So once over about 3,000 are open to shards that do not answer, those are refused in slices ahead of time, and the rest are given up 25 ms sooner (`stream/outbound/stalls.rs`). If the shard comes back, it gets a tombstone for each. That costs messages which a shard that came back in their last moments would have run: 50 ms, and 12 ms more for each 1,000.

With `--cut --far`, 39,232 of 40,000 reports had been late, by up to 180 ms. Now two of four runs on shared cores pass. The others had 1,380 and 2,883 late, by up to 10 and 53 ms. Why was not found: neither a slower pace of refusals nor the earlier start ended it. A client's case was tested only in the simulator.

What is left: that, and messages that have left or been accepted, since none can be given up before its deadline. The window lets about 40,000 control messages leave for one shard. The script passed with `--cut`. Without, it passed once, and failed once on cores so busy that the nodes waited 250 to 620 ms for one.

A simulated drill at 20% loss showed a further cause. The turn that took a report at the end of its bound waited up to three ticks in the open entry, so a takeover lost it. It is now sealed at once (`reports::the_turn_that_takes_a_last_moment_report_counts_before_a_takeover_can_lose_it`).

The tests are in `mass_failures`. `testing/bugs/run.py overload-4` runs the script, with and without `--cut` and `--far`.

On seven idle cores the script has since passed five runs of five, three of them with `--cut --far`. Nothing was changed for it, and messages that have left are still not booked, so it stays open.

## Sends that have not been answered

A leader now counts the far sends that leave. Once a bound's worth has, about 8,000, a stream whose shard has not answered in the last 50 ms keeps all beyond 128 back, and asks for a prompt answer. What stays back can be refused ahead of time. `and_still_reports_them_within_the_bound` has a case of 40,000 control messages, which fails without this. A healthy shard had a burst of 20,000 after 47.8 ms, and before after 47.6.

| Option | Verdict |
|---|---|
| Book far deadlines when they are sent, as near ones are | It refuses a burst that a healthy shard would take. The manual lets 50,000 bulk messages queue. |
| Give the excess earlier deadlines | Later sends would be due before earlier ones, which a receiver refuses beyond 2,048. |
| **Let only so many leave unanswered** | Chosen. |

Left: messages that a shard has accepted, or whose answers are lost, before it falls silent. None may be given up before its deadline, and 40,000 turns do not fit in 50 ms. `sends_that_a_zone_accepted_before_it_fell_silent_are_reported_within_the_bound` is expected to fail.

# berth-1: a late stop cancelled none of its sender's waiting jobs

Status: fixed

An outside test (a model) found it on real processes, in 6 of 6 runs. A client's job waited for its release time, and the same client's stop came late. The stop had its replay, an operator resumed, and the job moved the machine 3 s after the stop. With the stop in time, the job was `Missed(Superseded)`.

**Cause.** Only a scheduled safety message superseded and fenced. A replay is an alarm, which is in no sender's queue.

**Fix.** A leader that takes a late stop fences off the waiting messages that its sender may have sent the actor before it. It also fences the ids of the key's other runs, as of the stop's date.

**Cost.** Each late stop walks its sender's ordinary inboxes, which was not measured. A job that was sent too soon after the stop to tell, or was backdated to before it, is superseded too. A late stop does not say whether its client has sent ids, so any client's sets that fence.

**Left,** and fixed since: a job that has yet to arrive, [late-3](late-3.md).

**Tests.** In `carried_stops`: `a_late_stop_supersedes_the_jobs_that_its_sender_has_left_waiting`, `a_late_stop_supersedes_the_jobs_of_its_keys_earlier_run` and `a_late_stop_spares_later_jobs_and_those_of_others`. None has an actor as the sender.

The find's script then passed on real processes, once in each of its three forms and once as its control.

The first form of this fix superseded the jobs of every `Sender` of the stop's client. The swarm's seeds 15 and 500000001 reported those as accepted misses. An owed stop now names its sender. A witness still keeps only the latest of like stops under one key, and so fences only that one's sender.

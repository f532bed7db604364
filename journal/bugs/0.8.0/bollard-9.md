# bollard-9: after an outage of a client's link, its job outruns its late stop and moves the machine

Status: open

An outside test (a model) found it on real processes, in 4 of 10 tries, and in 10 of 10 on 0.8.0. It is a second case of [late-3](late-3.md).

A client's link is down for 1 to 2 s. It sends a job with 8 s to go, and then a stop with 100 ms. When the link returns, the gateway gets `drive`, and the trip 180 to 260 ms later. If a resume has ended the stop meanwhile, no trip follows. A stop whose deadline outlasts the outage supersedes the job.

**Cause.** The fence exists only once the leader has the stop. The sender repeats the job and the late stop on timers of their own.

**No fix has been tried.** A sender could repeat a message that its later safety message has overtaken only as withdrawn. `Flight::withdrawn` already makes further copies tombstones, but then the outcome must still be `Superseded`, and a group must be withdrawn whole. Repeating late stops as soon as the shard is heard would shorten the gap, and not close it.

**Test.** `carried_stops::a_job_does_not_outrun_its_senders_late_stop_when_a_link_returns` is expected to fail.

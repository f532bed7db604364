# fender-2: a sender is told that its job ran, although that was after its own stop

Status: open

An outside record check (a model) met it for three jobs, in 2 of 35 rounds on 035c203e. It is what the fix of [tally-1](tally-1.md) leaves.

A sender sends a job with an id, and then a stop. Another sender of that client repeats the job after the stop, and it runs. That repeat may run. But the first sender's own try is then told `Delivered`, and not `Superseded`, which reads as if its order had broken. The record cannot say which try ran. By reading, a trip's stop that comes late also spares a job that its sender has repeated for another.

**Cause,** by reading: `answer_by_id` comes before the fence.

**No fix has been tried,** and there is no test.

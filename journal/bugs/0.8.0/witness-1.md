# witness-1: an actor's report came 2.3 s late beside three faults

Status: open

The record check's `late_actor_report` found it once, in three rounds of the witness on crowded cores. It has not been traced or repeated.

A crane sent a command with 300 ms, while one node was isolated, one killed, and one given a disk from before a restore. It was told `Unconfirmed` 2.3 s after the deadline, beyond `held` and `before_takeover`. No thread had stalled. The check also found that the crane's shard had confirmed a later turn meanwhile. The outcome was true.

The round was `witness/run.py --rate 80 --mix basic,far,edges,rules,timers,tokens,asks,brakes --faults restore,kill,pause,isolate,given_up,lone_leader,split,congest --seed 0 --seconds 60`. A seed fixes its faults, but not its timing.

There is no test.

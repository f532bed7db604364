# quay-5: a trip's late stop to a spawned actor was lost, and the actor drove on

Status: fixed

An outside test found it. A trip covered a spawnable type, and a button's link was cut for a second. The stop never had a turn, in 4 of 4 runs, and in 2 of 2 with a stop that was backdated past its deadline. 0.8.0 lost every late stop.

**Cause.** A spawned actor has no endpoint of its own, and so no entry among the trips. Replicas took its stop for no trip's, and told the sender that it was settled.

**Fix.** Replicas are witnesses of such a stop, and the leader judges it by the actor's type. The actor remembers its resumes, as a listed one does. A fallback node only hands such a stop on to the replicas.

**Cost.** Each replica notes each stop to a spawned actor, as it does for a listed one.

**Test.** `a_spawned_actor_has_a_late_stop_unless_a_later_resume_has_ended_it`, in `turns/carried_stops.rs`.

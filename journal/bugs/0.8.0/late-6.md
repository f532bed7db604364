# late-6: after a restore, a spawned actor's trip's resume did not end its hold

Status: fixed

A model found it by reading. It erred on the safe side: only a message called `resume`, or `tidegate release machines`, let such an actor command anything again.

**Cause.** The test for a resume looked only at listed actors' trips.

**Fix.** It looks at those of the actor's type too.

**Cost.** None.

**Test.** `holds::its_trips_resume_ends_a_spawned_actors_hold`.

# limits-8: on an idle cluster, a stop that a stall has delayed is refused as `overloaded`

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer.
- **Takes:** a stop to several machines of one shard that arrives with a few milliseconds left. The script stalls the nodes for 14 to 19.5 ms.
- **Seen:** about half of the stops had `overloaded; try again in 20ms` for some machines. The cluster had no other work. A little later, the same stop is `deadline_too_short`. It also showed in 20 drills here, and probably explains the 85 on 200 machines.
- **Cause:** read. `admission/claims.rs` makes every safety claim `is_promised`. A recipient that would fit alone, but not behind the stop's other recipients, is then `Unfit::Overloaded` (`schedule/placing.rs:261`). It is refused on its budget, without being tried.
- **Likely fix:** run such a stop as best-effort, or give `delayed`.
- **Runs:** 2 of 2, with 52 and 49 of 110 stops. Control 0 of 1.

Test: `testing/bugs/run.py limits-8` is expected to fail.

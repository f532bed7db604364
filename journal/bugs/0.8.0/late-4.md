# late-4: a leaver lost a late stop that lay between two like ones

Status: fixed

The fix of [berth-2](berth-2.md) left it. It was found by reading, and then shown in the simulator.

A button was cut off throughout. It stopped a dynamic set, and someone else resumed that. It stopped the set again, a member left, and it stopped the set a third time. The leaver then moved.

**Cause.** A sender and a witness kept only the first and the third. The resume had ended the first, and the third was not for the leaver. A sender also dropped its oldest stop once it had 64 with different fields, with the same result.

**Fix.** They keep one again, which [says how long the stops have lasted](../../stops-by-date.md). A member that left in that time gets it, dated at its leave. A stop that finds no room hands its time to the next.

**Cost.** A leaver is stopped even if the button was not pressed between the resume and the leave. It then needs a resume of its own.

**Tests.** In `carried_stops`: `a_leaver_keeps_a_late_stop_that_lies_between_like_ones` and `a_leaver_keeps_such_a_stop_that_only_a_witness_has`, which failed before, and `late_stops_spare_a_machine_that_had_left_before_the_first`. The oracle now holds a leaver to a late stop, and draws buttons that are held down.

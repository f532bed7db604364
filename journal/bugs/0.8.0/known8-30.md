# known8-30: thousands of messages at one instant made a simulated leader spin

Status: fixed

**Found by** a reading of 0.8.0's journal (a model). The tests of [streams-2](../0.6.0/streams-2.md) and [waiters-2](../0.6.0/waiters-2.md) had each been changed to spread their messages, and nobody had traced why.

**Cause.** The simulator called 200 steps with no sleep a spin, whether or not they did anything. Its steps take no time, and one admits a slice, so a large enough burst needs more.

**Fix.** A step that does a slice of work is no spin, until such steps have done enough for a full shard several times. Those that do less count as before.

**Test.** `largest::messages_that_come_at_one_instant_are_worked_off_in_slices` in `crates/sim/tests/contract`, with 40,000.

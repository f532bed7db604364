# known-8: a frozen or wild clock lets a message run late and be called delivered

Status: open

Found by an outside reading of the manual and the journal (a model). A hypervisor that stops a guest's clock, or an oscillator beyond `drift_ppm`, is outside the assumed faults. But the answer is wrong, and a late command can move a machine.

If the clocks of all who take part stand still together, nothing that they read differs from a run with no freeze. So that case has no fix without an outside source of time. For fewer clocks no fix was tried.

Test, expected to fail: `open::trust::a_message_that_a_frozen_clock_made_late_is_not_delivered` in `crates/sim/tests/contract`. Three replicas freeze for 1 s, and a turn counts 0.9 s past its deadline.

# admitted-5: a timer that a shared `requires` held for its `at_least` drove seconds after its slack

Status: fixed

It has the finder, the cause, the fix and the test of [admitted-4](admitted-4.md).

Cost: none.

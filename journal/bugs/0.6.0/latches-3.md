# latches-3: four more Python gateways died of an exception and left in good order

Status: fixed

Found by an outside test of the fix for [callers-1](callers-1.md) (a model).

Cause: a generator that relays signals sees only `GeneratorExit` when its consumer dies, and a reader's task only `CancelledError`. Both were taken for good order. And `atexit.register(client.close)` ran before the package's own handler.

Fix: none of the three is evidence. An endpoint that a generator or a cancelled task drops stays attached until `close()` or the exit status decides. A `close()` by one of them, or by an exit handler, leaves it to the exit status. Counting them as crashes instead would have made Ctrl-C cost every asyncio gateway a resume.

Test: four more shapes in `test_only_a_crash_costs_a_resume` in `python/tests/test_leaving.py`.

Runs: the outside script, which failed 3 times of 3, passes.

Cost: if the program ran on, such a gateway did not leave. [Leaves that can be taken back](../../gateway-endings.md) have since replaced this fix, and ended that cost.

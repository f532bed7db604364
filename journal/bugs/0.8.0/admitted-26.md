# admitted-26: `status` did not show that a gateway cannot reach its fallback nodes

Status: fixed

An outside test (a model) found it in 0.8.0, as the second case of [admitted-17](admitted-17.md). A firewall stood between a gateway and the zone that stands in for its own. Nothing showed after 30 s, in 2 of 2 runs, though its machine could not be braked while its own zone was down.

**Cause.** Only the gateway knew that its calls went unanswered.

**Fix.** Its calls to its replicas say so once no fallback node has answered for 3 s. `status` and the live page list it. The exit code stays 0, since the machine can be braked now.

**Cost.** One byte in each call.

**Test.** `testing/bugs/run.py admitted-26`.

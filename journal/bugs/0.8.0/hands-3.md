# hands-3: while a zone that is being added is down, a running shared endpoint loses every held or slow command

Status: fixed

An outside test (a model) found it in 0.8.0. A zone that could send to a running endpoint went down while it was being added. Every command with a release time, or from a slow turn, was then `Missed(Expired)`, in 3 of 3 runs.

**Cause.** The gateway did not attach to a shard that was being built, but waited for that shard to confirm old commands.

**Fix.** One function says which shards may send to an endpoint, for attaching and for confirming.

**Test.** `testing/bugs/run.py hands-3`.

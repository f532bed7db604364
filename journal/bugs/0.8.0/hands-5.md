# hands-5: after one `tidegate_connect` that runs out of descriptors, the next never returns

Status: fixed

An outside test (a model) found it in 0.8.0. A process with about 7 free descriptors called `tidegate_connect`, which failed with a panic. Its next call never returned, in 3 of 3 runs.

**Cause.** The library of timers panics if it cannot open its three descriptors, and its thread starts only once.

**Fix.** A process's first client, in any language, makes sure of three descriptors and starts the timers before it opens anything else. Otherwise it fails with an error.

**Test.** `testing/bugs/run.py hands-5`.

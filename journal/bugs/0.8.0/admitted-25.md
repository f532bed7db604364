# admitted-25: a permit is `superseded` though nothing was revoked

Status: fixed

An outside test (a model) found it in 0.8.0. A permit waited while `apply` added a kind to its rule's `revoked_by`. It was `superseded`, though nothing had been revoked, in 3 of 3 runs.

**Cause.** The date of a rule's start was read as that of a revocation.

**Fix.** A permit from before that date, or from before a restore, is `past_unknown`.

**Test.** `testing/bugs/run.py admitted-25`.

# limits-3: a keeper's restart ends timers whose keys were never closed

Status: open

Found by an independent test of what is remembered within bounds (a model). Of 40 timers that had waited past their slack for their actor, 13 were `Missed(Constraint)`, after 1,500 other keys of the rule had opened. That errs on the safe side and is reported, but the reason is false.

Cause: a keeper logs only the last opening in each of 4,096 bins. Its next leader takes "not known" for "was held".

No fix has been tried. It needs each opening logged by its cell for as long as a timer can wait, or a timer that asks the keeper at the end of its slack, though its actor is busy.

Test, expected to fail: `testing/bugs/limits/keepers-restart-ends-free-timers.py`.

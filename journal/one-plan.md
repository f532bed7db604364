# One plan for admission and dispatch

A day of short deadlines and states of 12 kB collapsed on 200 machines. `testing/bugs/finds/limits/loads.py mixed` is its small form.

## What a save is planned with

| | control refused with states of 128 kB | jobs a second on a node's workers |
|---|---|---|
| the highest of a quick estimate (0.8.0), on a host with stolen time | 4%, 23% | 833, 1,010 |
| the plain mean, there | 0% | 179, 164 |
| 0.8.0's estimate, on a quiet host | 0% | 397 |
| the highest of a mean over 16 ms of saving, there | 0%, 0% | 90, 86 |

The plain mean forgets slow saves during a run of quick ones, which is [overload-8](bugs/overload-8.md). A mean that is weighted by time keeps both: what must be bounded is the sum of the saves up to a deadline, and that is tens of milliseconds long.

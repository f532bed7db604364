# vault-7: a machine that was added after the upgrade lacked the stop of a button that had been pressed under 0.7.0

Status: fixed

An outside test found it. It showed in 3 of 3 runs.

**Cause.** Only the interlock's cell knew that holder, and a new member got a default stop for it.

**Fix.** The upgrade fills [the table of stops](../../stop-tables.md) from the cells too, with the sender and fields that the history has.

**Cost.** If the history has lost the fields of a stop that a field pairs, new members wait until it has ended, or until `release machines`.

**Test.** `run.py vault-7`, on data that 0.7.0 wrote. It fails on 0.8.0.

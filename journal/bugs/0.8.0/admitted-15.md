# admitted-15: `stops` left out a button's stop, and gave another a false time

Status: fixed

An outside test found it. Each showed in 4 of 4 runs.

**Cause.** The history kept only the first unpaired stop since a resume, and the command merged all of one sender's lines.

**Fix.** The command lists the rows of [the table of stops](../../stop-tables.md). Stops of single actors share a line only within a second of its first.

**Cost.** A default stop is listed as just that, with no gateway's key. The history still has the key.

**Test.** `a_button_ends_only_its_own_stop_and_the_list_has_both`, in `turns/buttons/lock_outs.rs`, and `run.py admitted-15` for the times.

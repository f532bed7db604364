# admitted-5: by default one button's resume ended another button's stop

Status: fixed

An outside test found it. It took only the manual's trip and two keys, and showed in 4 of 4 runs.

**Cause.** Only an interlock with `paired_by` gave a stop a holder.

**Fix.** A key that is no operator's ends no stop of another key that could itself resume. Sets keep such lock-outs for their joiners. See [the table of stops](../../stop-tables.md).

**Cost.** Two consoles that resume each other's stops need operators' keys, or keys of one name.

**Test.** The tests in `turns/buttons/lock_outs.rs`, and the oracle's `one_table_says_what_stands`.

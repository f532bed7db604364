# core-2: with `once`, two moves were handed over on one fresh confirmation

Status: fixed

**Found by** an independent test of the core (a model).

**How it showed.** With two live permits and a gateway that paused for 190 ms, both moves were handed over, when the confirmations were 190 and 98 ms old under `within = "150ms"`.

**Cause.** A turn's limit came from the permit that expires last, and it used up the one that expires first.

**Fix.** It uses up the one whose life it was given.

**What did not work.** Taking both from the oldest permit would also be sound. It was not chosen since a sensor that repeats its confirmation would then give every lift a permit that is about to expire.

**Test.** `crates/rules/tests/rules/forms.rs`: `one_permit_lends_its_life_to_one_turn`.

**Cost.** With two confirmations for one key, the second lift now has the older one, and may find it stale.

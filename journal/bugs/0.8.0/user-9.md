# user-9: while one crane was held, every tandem lift was delivered, and its partner lifted alone

Status: fixed

An outside test showed it in 3 of 3 runs, with 5 of 5 lifts in each. A crane whose gateway had been dead for 15 s did the same, about 13 times a second.

**Cause.** The hold refused the command, but the turn that sent it still voted for its group.

**Fix.** A member fails, and its group with it, if its turn commands a machine that its shard knows to be held, parked or without a working gateway. [The decision](../../groups-and-machines.md) has the options.

**Cost.** A group that commands a machine now needs that machine's gateway, and the shard's leader must hear it.

**Test.** `hoists::tandems` in `crates/tidegate/tests/turns`.

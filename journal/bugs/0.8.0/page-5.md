# page-5: the live page shows neither the restart hold among the stopped machines, nor the commands that it bars

Status: fixed

An outside test (a model) found it in 0.8.0, in a browser. A command that a hold bars is refused as its turn is compiled, and nothing recorded it. So it was missing from `history` too, as were those that a parking or a stop had barred.

They now have records, within the ration for failures. A turn that is undone and run again leaves two. The page lists each zone's holds among its stopped machines.

Test: "after a restart the machines are held" in `crates/cli/tests/pages/fleet.test.mjs`.

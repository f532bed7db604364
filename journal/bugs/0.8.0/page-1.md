# page-1: the live page does not know parking

Status: fixed

An outside test (a model) found it in 0.8.0, in a browser. After `park` the banner stayed amber with "unknown whether braked", and a machine with no trip vanished. The page's state dropped the overview's list of parked machines, whose gateways are not listed either.

The page now lists them in a row and a figure of their own, and not among the stopped ones.

Test: "a parked machine is shown as parked" in `crates/cli/tests/pages/fleet.test.mjs`.

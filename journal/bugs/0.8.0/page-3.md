# page-3: a stop that fails in a dead zone is shown under a healthy one

Status: fixed

An outside test (a model) found it in 0.8.0, in a browser. A client tells any live node of a failed stop, and the page put each trouble under its node's zone.

Such a trouble now names the shard, and `TroubleView` has a `zone`. A node keeps one case of each trouble, so of two dead zones it names the latest.

Test: "a stop that fails in a dead zone is shown there" in `crates/cli/tests/pages/fleet.test.mjs`.

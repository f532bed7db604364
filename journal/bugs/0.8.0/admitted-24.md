# admitted-24: the live page gave any local user what only a reading key may see

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. The user `nobody` read a blocked message's fields from `/state`.

Cause: loopback was the page's only guard.

Fix: the page is served under a path of 128 bits that is derived from the command's key. `--open` hands the browser a private file that leads there, since every user can read a process's arguments. See [the decision](../../default-grants.md#the-live-page).

Cost: a bookmark of the page must be made anew once.

Tests: `the_live_page_is_only_at_an_address_that_its_key_gives` in `crates/tidegate/tests/commands/seeing.rs`, and the test of `--open` in `crates/cli/tests/pages/pages.test.mjs`.

# turns-7: an actor that was added to `members` stayed out, or was not stopped

Status: fixed

Found by an independent test of sets and turns (a model). One that had once left got no broadcasts. One that was added to a stopped set got no default stop. Script: `testing/bugs/turns/listed-member-stays-out.py`.

Cause: the file's list counted only for an actor with no stored place, and nothing noticed that the list had grown.

Fix: the warden logs the first members that it has known. Each new leader checks its own against that, and one that is new enters like a joiner. The warden's answer carries the set's stops, and its own shard holds its ordinary turns until then.

Test: `crossings::an_added_first_member_is_in_and_stopped_until_it_leaves` in `crates/tidegate/tests/turns`.

Cost: one question from each new leader to each keeper. An added actor with a trip waits for the warden. At first one in a shard that was itself new did not, since that looks like a first start, and it could move in a stopped zone until the answer came (`one_in_a_shard_that_is_new_itself_waits_for_the_owner_too`). So at a first start all members with trips now wait for it. A member that is added in the same restart as the upgrade to 0.5.0 is taken for an old one.

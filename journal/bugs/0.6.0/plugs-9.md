# plugs-9: a stop to an empty set at an ordinary priority succeeded, and stopped nothing

Status: fixed

Found by an outside test of the clients (a model). `send quay stop --broadcast --braked` without `--priority safety` exited 0, and a joiner drove. With a member it is refused as `no_handler`.

Cause: only a member's shard looked for a handler, and a sender hears nothing of those that are no members.

Fix: a client's broadcast is refused as `no_handler` if none who may join could take it at that priority. That covers a misspelt kind and a resume too.

Test: `stopped_sets::a_stop_to_an_empty_set_is_refused_if_no_member_could_take_it_at_its_priority` in `crates/tidegate/tests/turns`.

Cost: none.

# clients-11: no key could name a type that is only spawned

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** `key issue gate --target visit` said that there is no such type.

**Cause.** Only the cluster file's actors were searched.

**Fix.** The program's types are searched too.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_key_may_name_a_type_that_the_cluster_file_does_not_list`.

**Cost.** None.

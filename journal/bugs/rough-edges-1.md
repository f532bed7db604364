# rough-edges-1: commands that mislead

Status: fixed

Found by following the manual, and by the project's own benchmarks.

- A stop that was sent without `--priority safety` was refused as `no_handler`, with no word of the option. `send` now names it. Test: `a_stop_at_another_priority_is_told_which_it_needs` in `crates/tidegate/tests/commands`.
- An endpoint that several actors share [went on listing](../record-check-of-0.8.0.md#a-retired-actors-brake) one that had retired as stopped. The list now comes from the tables of stops, which leave such actors out. Test: `growing::retired::a_shared_endpoint_lists_no_actor_that_has_retired` in `crates/tidegate/tests/turns`, which was written after that change.
- `bench/jobs.py` with 1 GB of records timed out. [Nothing was stuck](../example-terminal.md#a-topic-of-1-gb), but `subscribe` was needlessly slow.
- After `apply -c new.toml`, `key issue --endpoint` said that the new endpoint did not exist. It now asks the nodes for a name that its file lacks. It cannot always ask, since keys are issued before a first start.
- After a correct restore, `status` failed for a minute with `stop_failed`, since the restore's default stops found no gateway. The shard now logs when each such turn ended, and commands up to then raise no alert. Leaving out every stop until `release restart` would have hidden a button's. On real processes, with the cluster that `init` writes, no such alert was raised, and `status` succeeded 2 s after that release.

# rough-edges-1: commands that mislead

Status: open

Found by following the manual, and by the project's own benchmarks.

- A stop that is sent without `--priority safety` is refused as `no_handler`, with no word of the priority.
- An endpoint that several actors share goes on listing one that has retired as stopped. What it says of the brake is [true](../record-check-of-0.8.0.md#a-retired-actors-brake).

There is no test of those. Three more are fixed:

- `bench/jobs.py` with 1 GB of records timed out. [Nothing was stuck](../example-terminal.md#a-topic-of-1-gb), but `subscribe` was needlessly slow.
- After `apply -c new.toml`, `key issue --endpoint` said that the new endpoint did not exist. It now asks the nodes for a name that its file lacks. It cannot always ask, since keys are issued before a first start.
- After a correct restore, `status` failed for a minute with `stop_failed`, since the restore's default stops found no gateway. The shard now logs when each such turn ended, and commands up to then raise no alert. Leaving out every stop until `release restart` would have hidden a button's. On real processes, with the cluster that `init` writes, no such alert was raised, and `status` succeeded 2 s after that release.

# rough-edges-1: commands that mislead, and a large topic that is slow

Status: open

Found by following the manual, and by the project's own benchmarks.

- After `apply -c new.toml`, `key issue --endpoint` reads the old local file, and says that the new endpoint does not exist.
- A stop that is sent without `--priority safety` is refused as `no_handler`, with no word of the priority.
- After a correct restore, `status` fails for a minute with `stop_failed`.
- By reading, an endpoint that several actors share can still report the brake of one that has retired.
- `bench/jobs.py` with 1 GB of records timed out. That was not traced.

There is no test.

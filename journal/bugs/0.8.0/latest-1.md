# latest-1: a `--latest` reader that is behind misses the last record of an actor that has retired, and gets no gap

Status: open

Found by reading, as a second case of [jobs-9](jobs-9.md). 0.8.0 has it too. No fix has been tried.

Cause: an actor's latest records leave the state when it retires. A reader that is behind the ring gets only that table.

Likely fix: keep for each topic the number of the last latest record that was forgotten. Give a reader from before it a gap, or search the files.

No test shows it.

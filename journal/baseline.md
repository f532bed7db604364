# The baseline

The tag `baseline` was meant for the first commit that runs the whole peak on one machine with no violation. No commit
of the first release did that: the best still had a few dozen late reports (strain.md). So the tag marks the first release instead,
and later versions are measured against that. Its protocol is 7c5b9c5's, plus two small changes that were not timed:
a quiet node no longer sheds, and what a stop waits behind is always sent again.

| scenario, on one 32-core virtual machine | at | stops | violations |
|---|---|---|---|
| `two-zones`, ext4 | 7c5b9c5 | 1,958 of 1,961 | none |
| `two-zones-faults`, ext4 | 407b845 | 8,494 of 8,496 | none |
| `overload`, two runs | 7c5b9c5 | 1,958 and 1,949 of 1,961 | none |
| `peak`, tmpfs, 29.3 cores, nearly all normal and bulk traffic refused | 7c5b9c5 | 97.68%, and 98.44% of lifts | 45 `late_report` |

`plain` carries 500,000 messages a second at 177,000 a core, and 38% of 1,000,000.

Every run of that release is in its own docs/performance.md (`git show baseline:docs/performance.md`).

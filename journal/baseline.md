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

## 0.6.0 against it

`peak` for 8 s after a warm-up of 3, on tmpfs. Plain release builds of eeb65a9 and ddd929a7 took turns on 32 calm cores of AMD's family 25. The baseline's has thin link-time optimisation.

| | thousands on time a second | cores | stops not confirmed, of 823 | groups of four on time, % | takeovers | late reports |
|---|---|---|---|---|---|---|
| baseline | 95, 180, 186 | 31.6, 29.0, 28.0 | 440, 21, 7 | 37, 98, 99 | 2,636, 281, 61 | 40,525, 162, 29 |
| 0.6.0 | 311, 371, 387 | 28.5, 28.0, 27.5 | 0, 0, 0 | 71, 80, 85 | 2, 0, 3 | 0, 0, 0 |

So it carries twice as much, and keeps its promises. **Groups do worse** than in the baseline's two better runs, which refused nearly all bulk.

A first try, with 9373d929, met a host that withheld 6 to 11 cores, and both collapsed. The baseline carried 0, 50 and 8 thousand a second, with 1,466,911, 6,013 and 93,744 late reports. The plain build of 0.6.0 carried 1, 3 and 0 thousand, with 1,134, 21 and 9.

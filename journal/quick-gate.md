# A gate for each merge

`.ci/run` took 852, 1,227 and 1,061 s in its last three passes for 0.7.0, and needs an idle machine. So changes were merged on the few tests that their authors chose, and the whole ran late. Work that failed it then was lost.

| option | |
|---|---|
| Move the tests in real time out of `.ci/run` | No. A fixed bug once came back when its script left CI. |
| Put them behind a Cargo feature | The README's test command would no longer run them. |
| Run the simulated tests with loopback down, so that no test in real time slips in | Tried once, to find those tests. As a gate it needs root, and one patient test too many costs only seconds. |
| A second script, with a filter for `cargo nextest` | Taken: `.ci/quick`, and `.config/nextest.toml`. |

One pool ends the waits between test programs. `cargo test` still runs them in turn, so the drill's ten became one. Of all simulated tests those take the longest, and each program had waited for its own slowest.

The Python wheel is now built with the other builds. Its compiler had shared the machine with the tests in real time.

## Editing

A changed line in `proto` took 91 to 167 s to rebuild on two cores, and 24 to 32 s with `lto = "off"`. At `opt-level = 1` the compiler runs ThinLTO within each crate, which made 243 objects anew for 18 changed units. More codegen units did not help: 137 s. The tests then run 1.6 times as long, so that is a profile of its own, `quick`.

`cargo test --workspace --test NAME` compiles everything a second time, unless `--test layers` is named too. That test is the only user of `syn` outside macros, and without it Cargo resolves the macros' dependencies differently. It cost 16 minutes of processor time to find out.

## What it found

The first runs shared 32 cores with eight builds, at a load of 50 to 140, and took 752 and 774 s. The second found 18 failing tests among about 1,950, in changes whose nearby tests had all passed. Several were pinned seeds that a longer entry had shifted onto a bug of the schedule, and one was an [expected failure that luck had made pass](bugs/drill-8.md).

`.ci/run` passed from a fresh clone of 1845dac1 in 1,427 s, beside other load for its first two thirds. The builds and lints took 487 s, `cargo test` 785 and the scripts 155. That is twice the aim of 12 minutes. In an earlier run under load, three programs had 60% of the tests' time, and each waits for a few long tests: the drill's (279 s), `synchronizers` (246) and `contract` (203). Splitting those tests by seed comes next.

Nine of the longest tests then ran their cases side by side, and `cargo test` fell from 785 s to 429 at d139a296. The whole still took 1,404 s, beside other load in its first half. The release build's link now takes minutes on one core, and the tests waited over four of them for it on an idle machine. Letting them start beside that link comes next.

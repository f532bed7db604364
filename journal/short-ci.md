# A short CI, and a quick first build

CI took 36 to 40 minutes, with no step timed. A review guessed from reading it that a third to a half went to the scripts of open bugs, and most of the rest to compiling.

| Change | Why |
|---|---|
| The open bugs' scripts left CI for `testing/bugs/known-issues` | They needed two release builds and up to 20 minutes, and no result of theirs could fail CI. CI still checks that the README lists the same bugs. |
| Steps run side by side | Clippy, the tutorial and the wheel have target directories of their own, so none waits for Cargo's lock. |
| One `.ci/build` for every step that runs a program | `-p tidegate-cli` unifies features otherwise than `--workspace`. It compiled the protocol again, and side by side it would replace a binary that a test is running. |
| Steps that only compile or simulate run at the lowest priority | Tests on real nodes fail if they stall for seconds. |

No change was timed by itself. The first run of all of them shared 25 cores with eight other builds, and took 881 s, though its Rust tests ended early at a failure.

`cargo nextest` runs all test binaries at once, and took 215 s for 1,577 tests on 20 threads of that busy machine. It lost because CI must run the README's command, which should need nothing but Cargo.

## The release profile

Fat link-time optimisation with one codegen unit made `cargo run --release -- demo` wait 406 s on 32 idle cores, mostly on one of them. It is now `--profile tuned`, and `deploy/build-profiled` and the container's build set it themselves. The profile-guided build takes about 14 minutes, and is trained on `two-zones-equipment`, not on the peak that it is measured with.

The cost is that `cargo install` and `pip install` now give less tuned programs. That difference was not measured.

## The result

From a fresh clone on 32 cores, beside a soak on about five: 449 s in all. The build took 111 s and the Rust tests after it 337; beside those ran the C tests in 9, the browser's in 99, Python's in 166, the tutorial in 177, the lints in 198 and the longer stories in 239.

## The release's link

Fat link-time optimisation [came back](default-build.md) as the default, and a run then took 1,254 s. The other builds had ended after 304 s, and the tests waited until 632 s for a link that uses one core. They now start beside it.

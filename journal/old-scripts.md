# Deleting the scripts of fixed bugs

Each outside test had left a folder of scripts, with a copy of a rig and a program of its own. `testing/bugs` had 33,000 lines and 14 programs.
Nothing ran most of them, yet every change of the API had to keep their programs building.

The notes in [`bugs`](bugs/) still name the scripts that found them. All are in commit fe1b7cda, as are the paths that older files of the journal give:

```sh
git show fe1b7cda:testing/bugs/brakes/attach-again.py
```

## Options

| option | why not |
|---|---|
| Keep all, and run them in CI | 388 commands took 19 minutes, six at a time, and need root. Those that judge time fail on a busy machine. |
| Port all to one rig | Over 300 scripts would have been rewritten to repeat what a test already says. |
| Delete what a test covers | Chosen. It gives up the real kernel, disk and sockets for those cases, since most of the tests are simulated. The fuzzers and the record check keep those. |

## Before deleting

**Is there a test?** A script looked up every test that a note names. 258 of 329 fixed bugs named one that exists and is not ignored. A model read
the other notes. Most name a module, or the note of a bug with the same cause. Nobody took a fix out again to see its test fail.

| bugs | found | done |
|---|---|---|
| brakes-3, mends-1 | The test had been renamed. | The note names it. |
| doors-2, orders-3, records-2 | The test went with the fix, when [the rule of restarts](restart-after-stop.md) replaced both. | The note names that rule's tests. |
| ways-2, ways-3 | Only the script, for code that is gone. | The note names a test of the same behaviour. |
| clients-12 | No test. | One is written. |
| reports-11, backlogs-3, overload-8, and two scripts with no note | The test misses the kernel's part or the size, or there is none. | The script stays. |

**Do they still pass?** 388 commands ran on fe1b7cda, at a load average of 50 to 140. Changing sets now start stopped, so a script that waits for a
machine to move in a stopped set would have passed whatever the code did. For this run the rigs of `turns` and `brakes` first resumed every changing set with a trip, in 43 commands.
376 passed at once. So did the 15 scripts of heavy loads, each in its plain form.

| the other 12 | why | then |
|---|---|---|
| seats-1, restores-3 (four) | They need a build of 0.4.0. | Passed with it |
| zones-2 | It did not expect the set's first stop. | Passed when it did |
| cores-6 | It took 30 slow reads for timers that had ended. | Passed when it noted the time first |
| core-4 | 33 of 199 timers with 10 ms missed on the busy machine. | Passed in a second run |
| manual-4 (two), cores-3 | Their first steps are now refused: a split zone, and a resume that was sent before its stop had run. | Not judged |
| operator-13, rests-7 | They need other builds of old releases. | Not run |

## What the porting showed

- No script of the open [recovery-5](bugs/recovery-5.md) could fail. All sent their message from a client, and only an actor's is still lost. `--late` now uses an actor, and fails.
- The fuzzer of procedures forgave every lost message once any actor had any report. It now forgives only actors' sends.
- The two fuzzers of procedures are one. The restore of copies made node by node is left to the record check. The fuzzer's rolling release is gone, and so are three one-off probes of rolling restarts and of killed first starts.
- A node in a mount namespace of its own kept another node's ext4 volume alive through its power cut. That looked like a node that could not start again, and was the rig.

# rests-6: in the model check, a shard does not recover after two restores among changes of seats

Status: fixed

Found by a run of the model check's `deep` suite (a model), in its line with `--restores 3`. It reported "recovery does not finish" after 126 steps. It has not been shown in the simulator or on real processes.

The walk restores a backup twice, the second time on all nodes but one, and seats change hands in between. At the end the model gives up one node's history again and again, as an operator would with `go-on-without`, and the shard's members still do not all settle under one leader.

In that walk nothing is lost and no answer is wrong: the shard waits, and says for whom.

Cause: the walk failed again at 9d3b4184. The node whose history the operator gave up was itself waiting for the data of two blank fellows, and such a replica took no order as being about its history. We first blamed the model, whose replicas of an abandoned history never probed again, as real ones do on a timer. With that mended the walk passed, but 19 others of the 100,000 failed, one of only 11 steps. So the model had been hiding the bug.

Fix: such a replica gives way on that order, unless it is one of the blanks. That ends 15 of the 19. Test: `a_replica_that_waits_for_the_data_of_others_still_gives_up_its_history_on_an_order` in `replication/recovery.rs`.

Three more causes were found in that line for 0.7.0:

- The named node was itself blank, so the order could mean its data or its side, and always meant the first. Once the data is given up, a *new* order now means the second. A repeat still does not.
- A healthy replica does not ask again by itself. So it went on naming what it had last waited for, after its members had taken another history. It now forgets that.
- **One walk did break safety.** An order for one node passed over all with the same seats. A restore had left those seats to the present history too, so a third one started. It now passes over none that has proven an election which the named node lacks.

Each has a test beside the first. All 100,000 walks of the line then passed. That run and the next also had the fix for [manual-7](manual-7.md).

In the same line with learners, recovery did not finish in 2 of 50,000 walks. One was read, and the fault was the model's. A pair's leader restarted on an abandoned disk that gave it no seat, so it probed nobody. Its healthy fellow bids on a timer, which makes the two compare seats, but in the model it never did. With that bid, all 50,000 walks pass.

Test: `testing/bugs/run.py rests-6` runs that line, and CI does not.

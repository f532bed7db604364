# rests-6: in the model check, a shard does not recover after two restores among changes of seats

Status: partly fixed

Found by a run of the model check's `deep` suite (a model), in its line with `--restores 3`. It reported "recovery does not finish" after 126 steps. It has not been shown in the simulator or on real processes.

The walk restores a backup twice, the second time on all nodes but one, and seats change hands in between. At the end the model gives up one node's history again and again, as an operator would with `go-on-without`, and the shard's members still do not all settle under one leader.

Nothing is lost and no answer is wrong: the shard waits, and says for whom. No walk broke any other check.

Cause: the walk failed again at 9d3b4184. The node whose history the operator gave up was itself waiting for the data of two blank fellows, and such a replica took no order as being about its history. We first blamed the model, whose replicas of an abandoned history never probed again, as real ones do on a timer. With that mended the walk passed, but 19 others of the 100,000 failed, one of only 11 steps. So the model had been hiding the bug.

Fix: such a replica gives way on that order, unless it is one of the blanks. That ends 15 of the 19. Test: `a_replica_that_waits_for_the_data_of_others_still_gives_up_its_history_on_an_order` in `replication/recovery.rs`.

Left: in the other four the order has no effect either. In the one that was read, the node is itself blank, so the same order can mean "go on without its data" or "give up its side". To guess the second could abandon the present history. By reading, the operator can stop that node and go on without it. `restore` now gives a [new identity](../backups.md), also to copies with `--in-place`, which leaves no sides to choose between. So this needs copies that are put back twice without that command.

Test, expected to fail: `testing/bugs/run.py rests-6` runs that line, and CI does not.

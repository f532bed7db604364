# overload-8: admission ignores the time to save large states

Status: partly fixed

An independent test of overload (a model) found it, with `testing/bugs/overload/large-states-miss.py`. Of 1,000 accepted messages to actors with states of 500 KB, 792 missed.

A turn was booked with its handler's time and its log's, but not with the time to save its actor's state. Booking the old constant would not have been enough: it allowed 0.33 ns a byte, and the script's figures imply 2 to 3. A state is also saved once in each batch, so charging every turn would refuse most of what one large actor can do.

A job now times each save of over 4 KiB, and the shard keeps an estimate for each type. A turn is booked with the save, and with as much again while the state is not loaded. The save follows the handler, so the booking is due that much after the deadline. Further messages for the actor share it if they can be due at the same instant, and a batch then takes them all (`schedule/saves.rs`). Timers and reports share a save by an estimate only.

The first version timed only states that were large before their turn. The first burst after they had grown was then planned with a guess, and the test showed it.

Tests: `crates/sim/tests/contract/saves.rs`.

Cost: in the script, 84 of the 1,000 are delivered and the rest refused, where 208 were delivered before. Held messages share no save. A turn whose save takes over 2 ms is planned as a long one.

The script still fails in about one run of four on idle cores: 30 accepted messages missed in one series, and 29 in a later one, all in one burst. That was not traced. The estimate forgets a slow save within about 16 saves, so a burst may be planned with the warm end of the last. Test, expected to fail now and then: `testing/bugs/run.py overload-8`.

Saves are now planned with the worst recent estimate, which fades over about 8 s, since a burst ends with warm caches and the next begins with cold ones. The test is `saves::a_run_of_quick_saves_does_not_hide_that_the_next_burst_begins_with_slow_ones`. The script has not been run with it on idle cores, so the bug stays open.

Since [limits-1](0.8.0/limits-1.md) that estimate is the mean over 16 ms of saving. The script then had no miss in four runs on a busy machine, which is too few to close the bug.

With the changes of [keeping the plan](../keeping-the-plan.md) it passed three more runs, again on a busy machine. It had failed on idle cores.

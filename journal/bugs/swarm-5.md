# swarm-5: a shard commits nothing for 130 ms after its links are whole again

Status: fixed

Found by the swarm's seed 39 at 4d4f2f09, as `lost_brake`: three gateways got their trips, but no command for 149 ms. We first suspected the changes for a zone that starts alone, which had just been made. They are not on its path, and the checker was right.

Cause: while links seem to queue, a leader went back for each follower only once in a round trip, lest it repeat what is still in a queue. Stragglers of a spell that was over had raised that round trip to 430 ms. Each follower had been sent entries again in that spell, had them all, and then lost a later one. The leader ignored both new gaps until the round trip had passed, although the followers' answers showed that nothing of the repeat was still on its way: they had up to 193 and 239, and the repeats had ended at 192 and 187.

Fix: the leader records where a repeat ended, and the wait ends when the follower has that entry. To check the cause without shifting the seed, we turned the fix on for that leader alone, 9 ms before the first late turn. The seed then passed.

A repeat that is itself lost waits out the round trip of a link that queues, since nothing tells it from one that is queued. How soon a queue is forgotten bounds that.

Test: `lossy::a_follower_that_has_all_that_was_resent_need_not_wait_out_a_queue_for_its_next_gap` in `crates/sim/tests/contract`.

That test also failed once queues were forgotten sooner, since its queue lasts. Its first two forms passed without the fix: too few envelopes crossed the slow links for the leader to see a queue. Its stops have 50 ms and took 10 to 19.9 ms, because under a queue the gap is seen only at a heartbeat.

## A queue on another link

The leader allowed for the longest queue of any link, so 7 of 10 stops failed behind a lost repeat while only the links to another zone were slow. It now leaves the queue out for a follower whose own word is that nothing to it has waited for 300 ms. None of 10 then fails, on each of 19 seeds. It sends nothing more on a link that queues.

Test: `lossy_stops::entries_whose_repeat_was_lost_too_are_sent_again_once_the_link_is_whole`.

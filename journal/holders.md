# A zone is stopped while any of its stops stands

## The problem

An interlock with `paired_by` or a `key` lets several stops stand at one actor, each until its own resume. Nothing else knew that. A set's warden kept one bit for each trip, and any resume cleared it. So with two buttons pressed and one resumed, the members were held and a joiner drove ([two-buttons](bugs/two-buttons.md)). Safety PLCs latch each button, and each is reset where it was pressed, so a port expects the same.

Reading for the rest of that kind found six more ways to the same end:

| Case | Under 0.7.0 |
|---|---|
| A joiner enters while both stand | It gets one default stop. Paired by sender, the first resume ends that. Paired by a field, neither does. |
| An edit adds a member | The same, in fixed sets too. |
| A stop passes a member by, or only trips it | It has no stop or a default stop, and the other button's resume frees it. |
| The latch is one flag | The first resume clears it. Its handler's order to release the brake reaches the gateway, and so does any move that the interlock does not name. |
| One button stops two sets that a carrier is in | Its resume of one opens the interlock for both. |
| `inspect`, `status` and the page | They show the actor as running after the first resume. |

## What a set keeps

| Option | Verdict |
|---|---|
| `check` warns of a trip whose stop closes a paired rule | A warning moves no fewer machines. |
| A new `held_by` key on trips | The interlock says it already, and files of 0.7.0 would stay unsafe. |
| Copy a member's cells to the joiner | An empty set has no member, and the joiner's latch would not learn who stopped it. |
| Put a holder into each of the warden's facts | Those carry the rules for edits of trips, empty sets and rejected resumes, which took three releases to get right. All would change, and so would their stored form. |
| Keep the bit, and add a list of stops by holder that travels in the same words | Chosen. The canvass that finds the bit finds the list, and a joiner is stopped whenever 0.7.0 would have stopped it. Data of 0.7.0 is a bit with an empty list. |

The list keeps each stop whole: its kind, sender and fields. A joiner is owed it as an alarm in that sender's name, so its handler and its rules see what a member's saw. The alarm's flag for a default stop became an enum whose first two variants are coded as the flag was, so stored alarms keep their bytes and keys.

The joiner gets the default stop only for what has no holder. We first meant "only if the list is empty". That hides the stop of a first start behind a button's, and under a `key` the default stop holds more than a button's does. So a bit that is set when the first holder comes is listed too, with no name.

A holder's name is a digest of what the rules read, and the warden works it out again at each new term. Storing the pairing with the stop would outlast edits, but a stop whose rule had been forgotten could then never end.

## Members that lack a stop

The warden sends its list to the members' shards 250 ms after a stop, and to a shard that has a new leader. A member that has neither the stop nor a later resume of its holder gets it. Without the wait, the copy would race the broadcast, run the handler twice and supersede a quick resume. This one mechanism covers a stop that was in flight during a join, a member that was cut off from the button, and a restored shard.

A member that has left keeps its stops, and they are not lifted when it comes back to a set that runs. That would restart a machine with nobody's order.

## The latch and the gateway

| Option | Verdict |
|---|---|
| Leave it to the program | A latch cannot tell senders apart across restarts, since a handler does not see a key's name. |
| Run only the last resume's handler | A latch with a flag for each holder, as the manual advises for zones, would never be cleared. |
| Run the standing stop again after each other resume | That turn supersedes the second resume if it follows closely, and the release of the brake has left by then. |
| Refuse commands whenever a paired stop stands | It would end heartbeats, and the lowering of a load, in programs that have one button pressed and work today. |
| Refuse them from the first resume to the last | Chosen. It changes only the state in which a latch of one flag is wrong. |

Whether a stop still binds is read from the interlock's own cell. A second copy of that truth would have to follow `forget`, outliving rules and default stops. The cell also has the holders of 0.7.0, which no list has, so they are shown and bar commands after an upgrade.

## Bounds

A list takes 20 KiB, so that a shard's news, its members' stops and the warden's answer each fit one frame. Once a stop finds no room, nobody can say when the last has ended. A default stop would be ended by anyone, so joins wait for an operator instead. Resumes are forgotten beyond 256 for a set and 16 for an actor, which can only leave something stopped.

A handler can tell a stop that is given again from the broadcast's own turn. Our first version hid that, and the swarm of rules rightly objected: to its judge, a message that was reported `Missed` had run, outside its window.

## The check

`buttons/swarm.rs` draws three buttons, two sets, one of three pairings, joins, leaves, cuts, pauses and blackouts. Its rigs have a latch of one flag and try to move all the while. A stop binds a rig once it has had the stop, if it asked to join after the stop had counted, or after 5 s without a fault.

| Code | Seeds | Failed |
|---|---|---|
| 0.7.0 (37a9d457) | 1000..1040 | 33, each with a machine that moved |
| The first version | 400, from 1000 | 1 (seed 1144) |
| With that fixed | 10000..13000 | 0, with 2,606,740 moves judged |

In seed 1144 the list's stamp was not moved to the receiver's clock, so after a reboot an old resume passed for a later one. Recalls had the same mistake in 0.7.0 ([lost-recall](bugs/lost-recall.md)). Our first two tests for it passed without the fix, since the simulator's hosts have nearly the same uptime until one is rebooted.

On real processes, `records/machines/run.py buttons` passed 40 s with each pairing (seed 7). We also upgraded a directory of the real 0.7.0 by hand, with two buttons pressed. Both holders were listed, and after the first had resumed, a member that an edit added was stopped until the second did.

The swarm draws no edits, restores or crashes of gateways. Edits and restores have single tests in `buttons.rs`.

## What it cannot know

A stop that only a follower received is written to its disk without its fields, so it has no holder. Its sender was not told `Delivered`.

Release 0.7.0 kept no fields of a stop either. A joiner that finds members under such stops gets the default stop, and under a rule that pairs by sender any later resume ends that.

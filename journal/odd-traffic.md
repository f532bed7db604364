# Traffic that the runtime was not tuned to

## The problem

Every decision had been measured on the peak's mix. So we wrote [scenarios](../docs/overload.md#scenarios-to-try) for other
traffic, on 12 nodes, and ran them in the simulator and as processes. Only the two heaviest broke a promise, with
late reports. The other faults were wasted time, and refusals where there was room.

## Found and changed

Real runs shared a busy 32-core machine, and each figure is one run.

| traffic | fault | change | before | after |
|---|---|---|---|---|
| stops from actors | the report waited for a tick | it runs at once | median 8.3 ms | 6.0 ms |
| states of 1 MB | batches were planned as tiny, ran on the node's thread, and were given up on | saving counts toward a batch | 65 jobs given up, 18 takeovers | 0 and 2 |
| 1% loss | a timeout comes too late for 50 ms | such frames go twice while loss is seen | 76 of 12,075 failed | 28 |
| held for seconds, in narrow windows | a bucket a sixteenth of the wait wide was taken to lie in the window | buckets as fine as the window | 6,123 of 200,292 refused (simulated) | 329 |
| four workers | every waiting channel was woken and set aside after each batch | items wait in lines; a batch takes its share of actors | 103,618 of the flood on time | 103,007 |

Lines gained nothing that these runs show. They stay because the work that they remove grows with the backlog.

## Wrong turns

- The first lines starved a hot actor: 1,144 accepted messages missed in the simulator. An item that stood in a line twice
  was let go again just as it started, and held up the rest for a batch.
- Smaller windows refused 103 bulk messages on an idle cluster. A lost receipt shut the window until a timeout of over a
  second. A receipt that skips a message now brings that timeout forward.

## Still there

- Large payloads pass through the node's own thread, where copying and encryption fill it. At c35b4c8 `heavy-payloads` lost 2 of
  422 stops, 5% of small control messages, and two thirds of the megabytes meant for one equipment shard. An earlier run on a
  busy machine lost 20 stops and had five late reports.
- `huge-bursts` is refused although its workers have room: 8% and 51% of bursts of 20,000 in two runs, and about 40% of bursts
  of 100,000. It lost 0 and 3 stops. At eeb65a9 those figures were 65%, 79% and 19 stops, with a late report.
- A client that sends bursts of 10,000 messages loses a few of its own stops: 2 to 4 of 422 in `bursts`.
- A message for an actor that is in a handler of 60 ms, or waits for a group's verdict, fails if its deadline is shorter.
- `hot-actors` loses one or two of 131 valid lifts. The cause was not traced.

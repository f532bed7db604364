# A live page that is green only when all is known to be well

## The problem

A review of 0.5.0 in Chromium found the page green in four states that were bad or unknown, and wrong in four more.

| State | It showed | Cause |
|---|---|---|
| Every gateway of a zone dead, nothing sent | Healthy. The next stop braked 0 of 3. | Nothing recorded whether a gateway lives. |
| A stop to a machine whose gateway is dead | Stopped, and green after 60 s | The failure was an event, and events age. |
| Stops of 31 to 59 ms, with a deadline of 200 ms | Green | No code compared them with 20 ms. |
| A key that may not read | Green, beside "unknown" | The banner and the figures were judged apart. |
| A zone's disks hang | 10 of 10 shards, 336 of 336 brakes | A leader that commits nothing still leads, and answers. |
| The same stops with and without resumes | 80 and 40 brakes | The page knew a resume by its name, and guessed each command's stop by time. |
| A lift that a rule holds for 10 s | Nothing | The history has only endings. |
| The demo | 0 machines stopped through 207 stops | It declared no trip, and the page took "cannot tell" for 0. |

So there were two kinds: facts that nobody recorded, and a banner that was a second list of conditions.

## Choices

None of the alternatives was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who knows that a gateway lives? | Each replica notes the call that the gateway already makes every second. No packet is added. | The log would take an entry for each death, and say nothing without a quorum, when trips still work. A link's last packet cannot tell one endpoint of a client from another. |
| A gateway that speaks and cannot hear | Its call says so, and says whether a trip is open. | A replica cannot tell, since nothing answers its answer. |
| Does a dead gateway make `status` fail? | No. It has its own line, metric and alert, and the page is red. | The manual's upgrade waits for exit code 0 after each node, so one machine that is switched off would block it for good. The price: a monitor that reads only the exit code misses dead gateways. |
| Is a stopped machine braked? | Read from the line's state: its last command is overdue and unreceived, and no gateway has come since. | Keeping the failure on the page would not outlast the page's server. |
| Which stop is a command for? | The leader remembers each command's occasion from its turn to its record. | Pairing on the page cannot work: in drills, stops and resumes send the same kind of command, and other programs' resumes send none. A field in the stored command would change the state's format. The price: a command that is in flight at a change of leader is untimed, and the page says so. |
| Does a shard serve? | Not if its leader has had entries and committed none for a second, nor with two hung disks. | The first alone misses idle shards, and the second alone slow links. |
| What do rules hold? | An inquiry, answered from at most 4,096 items of the leader's schedule. | A count in every status would scan the backlog for each scrape. |
| What colours the page? | One table in `concerns.js`, for the banner, the title, the list and the zones' links. | |

A default stop is not timed: its gateway asks for it only after braking. It makes brakes "unknown" only beside a failed stop, where it stands for a trip whose time has no record.

## Results

- With and without resumes, the page counts 40 of 40 brakes.
- The 25 browser tests took 97 s at a load average of about 65, and 110 s on two cores of that machine. Against 0.5.0 all the new ones fail, though some only because an element or an earlier step is missing.
- Not measured: the cost of one map entry for each safety command on the stop's path, and of the third inquiry a second to each shard.

## What went wrong

- A test resumed the quay after a gateway had attached again, and the page never came back to 0 stopped. The page was right. The new gateway had been handed the old stop's trip after its own default stop. That trip stayed open until the stop's deadline of 5 s, and then asked for another default stop, after the resume. It errs on the safe side, and needs a stop with a long deadline.
- The first demo with resumes had four stops a second, and a zone could go for seconds with none on its chart. It has ten.

## Left

- A call shows that the gateway's client runs. A program that has stopped taking its signals shows only at the next stop.
- A gateway is "heard" for up to 3 s after its death, and a node "ready" for up to 1 s.
- An actor with no trip, whose stop sends no command, is listed as stopped although nothing was braked.

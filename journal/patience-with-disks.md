# A message waits for a disk that is behind

## The problem

CI failed once, in the test that sends 150 messages of 1 MB through `tidegate send`, each with 20 s. Over 30 in a row were refused. The same commit had passed with a warm build, when no compiler was writing to the disk.

Beside compilers, 11 of 30 runs failed likewise. The first guess was the sender's own shedder, since the refusals came in runs. That was wrong: all 76 that were traced came from the leader, for want of room in the log. A sync had stalled for a second or two, so the snapshot that frees the log was late. Each refusal came at once and let the next line in, so a short stall used up the file.

## Options

| Option | |
|---|---|
| Put the test's data on tmpfs | Users' disks stall too. |
| Have `send` repeat a refused line | Later lines have left by then, so it would break send order. Other clients would gain nothing. |
| More slack in the log | It only moves the limit, and breaks the bound on disk space. |
| Leave only bursts in their streams, as for want of processor time | The first message of a burst comes alone, and was refused. |
| Wait whenever the log has no room | Two tests rightly failed. A full follower, or one with a whole copy to fetch, takes too long, and the sender should hear at once. |
| **Wait while the disks are only behind** | Chosen. Followers now say whether they lack space. |

That left 5 of 30 runs failing, mostly by one message: a payload that was already in the log in pieces was judged again, and refused for want of the room that it had taken. It no longer is. Thirty runs then passed, but so did thirty of the old build beside them, since the disk had calmed down. So the simulated tests are the evidence for that last step.

Control messages never wait in this way, and an ordinary one is refused as before as soon as a more urgent one needs it out of the way.

CI also starts its real nodes only after the compilers have ended. On a host with no idle core they are meant to refuse work.

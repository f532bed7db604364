# A machine is shown as braked only on evidence

The page listed every stopped actor as a stopped machine, less those known to have missed a command. Each gap in that knowledge showed a running machine at rest: [a hung program](bugs/0.6.0/page-1.md), [a shard that was down](bugs/0.6.0/page-2.md), [a stop with no command](bugs/0.6.0/known-15.md). Now replicas sort stopped machines into braked, not braked and unsure, and the page calls only the first stopped.

The evidence has to come from the gateway. Only the last two options were built.

| Option | Verdict |
|---|---|
| Send a receipt only once the program has taken the command | The courier would repeat commands for as long as a program is slow. |
| Log each hand-over of a "go safe" | One more entry for each late stop, and no word while the shard cannot commit. |
| List each line's last taken command in the call | It grows with the actors that share an endpoint. |
| One time in the call: all received commands up to it are taken | Chosen. Every replica has it within a second, also after its restart. |
| Remember the receipts of hand-overs too | Chosen, or each stop would be unknown for up to a second. |

The runtime cannot see past the program: one that takes a stop and hangs before it acts is called braked. One that hangs with nothing waiting is heard until a signal comes.

The first design had two gaps, found by reading. On a shared endpoint a delayed older command counted as taken, so the next call now moves its time back. And a resume's command passed for that of a stop in the same entry, which is now unknown.

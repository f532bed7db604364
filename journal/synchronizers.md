# Synchronizers

## The file

A safety engineer has to review it, and a checker has to find its contradictions. So it is TOML with seven fixed
forms and no expressions. A guard language over synchronizer state, as in the papers, would be more general, but
could neither be said back in plain words nor checked.

Three choices came from asking how a correct-looking file could mislead:

- A rule holds for each actor separately unless it says `shared`. If one actor in scope takes `message` but never
  `after`, the file is rejected, since its author probably meant `shared`.
- In a shared interlock, only the actor that took a place frees it. With a plain counter, a carrier whose `enter`
  was missed and which then leaves would let a third carrier in.
- An empty file is an error. Of 28 variants of a sample file (line ends, BOM, case, odd spaces and so on), 19 read
  the same and 8 were rejected. The empty one switched every rule off without a word.

## Cells

A rule's state for one key is a row in the shard's replicated state, so it is logged, undone and snapshotted with
everything else. A cell holds times of deliveries, not limits, so an edited limit applies to old facts.

A safety turn can be logged before an ordinary turn that ran earlier. Cells therefore compare the turns' times and
keep a short memory of revocations. A counter cannot be repaired that way without its whole history, so a counted
interlock rejects safety triggers.

Wrong guess: a demand first kept only its first and last open trigger. A property test found two alarms for one
trigger, and reading it again showed that a trigger in the middle could be reported late. It now keeps a list.

Cells were first one hash table, with an index by expiry that each new leader built. Four things then took time in
proportion to their number on the node's own thread: that index, the copy for a snapshot, the table's growth, and
freeing a state that a snapshot replaced. They are now in buckets of about 64 that a copy shares, each with the time
of its first expiry, and the table splits one bucket at a time. A persistent map from a library would have solved the
copy and the growth but not the index; none was tried.

`scenarios/many-keys.toml` checks this on real processes. Its first form kept the keys alive with 12,500 lifts a second
to one shard, which kept the nodes' own threads over 60% busy. It lost 0, 6, 18, 26 and 60 of about 9,700 stops in five runs,
mostly as a node came back. With few keys it lost 6 of 6,902, and a profile showed no stall that grew with the keys, so that
form measured a takeover near saturation. The present one fills the table first, and lost no stop in three runs.

### A backlog at one actor

At first an actor had one ruled turn in each batch, every change to its cells woke all its waiting messages, and each
look at a message parsed its key again. A drill with 12,500 lifts a second to four cranes then had
4% of lifts on time. A message's cells are now found once. Turns share a batch unless one changes a cell of the other,
and a change wakes only the messages that wait for that cell. Many messages that wait for one cell still cost a look
each whenever it changes.

### Bytes

One rule doubled a shard's datagrams at 10,000 lifts a second, and added none at 500. Counting the log's bytes by kind
of change showed why: granting a permit took 45 bytes and spending it 20, against 17 for the two turns' own state. A
rule's id and four full timestamps were repeated in every cell. An entry with eight or more cells now writes each as
its difference from the last, which takes 23 bytes for both. Nothing at all is not possible: a permit that only the
leader knew would be safe to lose, but each takeover would then fail valid lifts.

### More than an entry holds

A turn and what the rules remember of it must count together. The cells followed the turn into its entry, so enough
full interlocks made an entry that no envelope could carry. Splitting an entry when it is sealed was rejected: its
changes have been applied under one index by then. Logging only the changed holder would raise the limit and not
remove it. Instead, a turn whose cells might not fit has them worked out first, and all is logged in pieces.

A recurring window is anchored to a message. The alternatives were the wall clock, which may do anything, and the
shard's own timeline, whose two clocks part for ever and differ between shards.

## Rules across actors

The first design made each constrained delivery a group of two with the key's keeper: run provisionally, vote, and
let the keeper judge the interval. It was not built. What was built is a pass, taken from the keeper before the turn.
The reasons are arguments, not measurements:

| | provisional turn | pass |
|---|---|---|
| while the gate is closed | the handler runs and is undone, or a separate protocol says when to try | the claim waits in the keeper's queue, in order |
| when the keeper is cut off | the whole actor waits for a verdict | only that message waits |
| when the target is cut off | the key goes on | the key waits, if its pass was out |
| expiry of commands to endpoints | unknown until the verdict | comes with the pass |
| two keys, as for a philosopher | keepers must vote and lock too | passes in the order of shards |

The third row is the price. A pass cannot simply time out, because the keeper must learn whether it was used.

A gathered group needs no pass. Its keeper only matches claims, logs nothing, and hands the members to the ordinary
group protocol.

Keys are spread over the actors in scope, so that a zone's rule needs only that zone. The catch is that one more
carrier moves them, and a shared interlock would have opened without a word. A node now records each rule's keepers
and refuses to start if they change. Moving the cells would be better, and is not built.

### What the trials found

Random rule sets run under random faults (`crates/sim/tests/synchronizers`), judged from the whole history in true
time. No run broke a rule. Afterwards, probes that the judge finds permitted must be delivered, and those failed at
first, in 32 of 400 seeds:

- Links that were idle while their peer restarted lost every claim and vote. Repeats now reconnect, and a restarted
  node greets the others.
- A group's word to go waited behind a lazy log entry.
- The trial itself let an armed pause strike in its calm part.

One replacement trial lost a demand's alarm: it was sent, and a blackout expired it. The actor was told, as for any
message, so the judge now accepts that report. Alarms are not sent again.

A 300-member group with one node paused never formed, because keepers answered the paused leader. Claims now name
their leader.

Five planted bugs were each caught within 40 seeds: no lock on a cell (19 seeds), loans forgotten at a takeover (3),
a used pass given back as unused (2), permits never spent (14), and a limit 5 ms too late (1).

A 5-member group missed with no fault, in one seed. The first guess, that the keeper took a member's deadline to be
nearer than it was, was wrong, although the change made the seed pass. A trace showed the other direction: over a cold
link, a group formed 1 ms ago looked 29 ms old to a member. Its age is now also bounded by that member's own claim.

On real processes (`scenarios/wide-rule.toml`), 2 of 340 groups of 300 were aborted, each at a pause. The likely cause is
that the paused leader's claim had already been given a seat, which its successor cannot take up. That was not traced.

## Scopes that change

These were first rejected for two reasons: a newcomer would have no history in its cells, and a shared rule's keepers
are chosen from its scope.

| Option | Why not |
|---|---|
| Start a newcomer's cells empty | A carrier that was stopped, and then joined, would drive. |
| Let every candidate's turns count, in shared rules too | A carrier on the quay would take a place in the yard, and need the yard's keeper to be up. |
| **On one actor, remember for all candidates and hold back members. Across actors, see members only** | Chosen. Keys stay with the first members. |

No protocol was needed, since an actor's place is in the log of its own turns. What needed care was everything decided
before the turn: terms given at admission, the refusal of a sender's own group, and passes already claimed. Each is
looked at again at dispatch. The random trials cannot reach those, as their deadlines are shorter than a join, so
`cases.rs` does. The judge knows membership only from the actors' own turns, and reads a turn that falls in between
in the runtime's favour when it looks for violations, and against it when it looks for messages held without reason.

## Replacing rules

Putting the rules in each shard's log would make a replacement one command. But a node's file and its logs could then
disagree, and an edited file would be silently ignored after a restart. A shared rule also needs a moment at which
every shard has it, which one log cannot give. So the files stay the only truth: nodes pass through old, both and new,
and refuse a peer with which they have no file in common. The price is two rolling restarts.

That was half right. Files alone lost closed interlocks, so shards now log the rules as well ([rule-edits.md](rule-edits.md)).

## A held lift holds up the next

A valid lift waits behind its sender's unconfirmed one until that expires, and expiries rang at ticks. In a simulated run the
second lift ran 8.3 ms after the first one's deadline, 149.6 ms after its confirmation, and its command expired on the way to
the crane. A held message that has another behind it now gets an exact alarm. Other expiries still wait for a tick, so the
extra wake-ups are few. We did not measure the effect at the peak by itself.

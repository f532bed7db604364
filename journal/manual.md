# A manual that can be read

## The problem

`docs/` had 59,500 words in 30 pages. Every fix had added its exception to the running text, so a rule that an operator must know stood beside a threshold that only its author needs. One page on "machines" held clocks, handlers and packet sizes. There were two lists of words, and "machine" meant both a crane and a server.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried. The text was already so terse that it read as riddles, and plain sentences are longer. |
| Delete the thresholds and rare cases | Rejected. The checks from outside are written from the manual, and need its exact rules. |
| Sort each fact by who needs it | Chosen. |

What a user must know or do stayed in `docs/`, on a page named for the task. Thresholds and rare cases went to a README beside their code, mostly word for word. Runs of older builds went to the journal.

## What it gave

These are changes in `wc -w` over the three commits of the rewrite, which end at c2a290d8.

| Where | Words |
|---|---|
| `docs/` | 26,400 fewer, which left 33,100 in 41 pages |
| READMEs beside the code, and `ARCHITECTURE.md` | 26,900 more |
| The journal | 4,100 more |
| The README and the changelog | 2,100 fewer |

**So the words were moved, not cut.** The repository gained about 2,500: a glossary, headings, plainer sentences, and short forms of rules whose exact form is elsewhere. The moved text is no easier to read than it was.

## How we looked for lost facts

A throwaway script listed every old sentence of which no new paragraph has 58% of the words, and every old piece of code text that no new page has. It named 23 sentences. Most were rewordings or introductions, and four small facts were put back. It cannot see a changed meaning. `.ci/links.py` checks links and anchors.

Running the examples against the starter quay showed that both examples of `key issue` named things that it lacks.

## Rules that do not fit in three sentences

Each of these needed a table or a list of exceptions, which points at the design.

| Rule | Why it is long |
|---|---|
| [What may undo a stop](../docs/resuming.md#what-may-undo-a-stop) | Three things may open a closing, four kinds of turn run and open nothing, and a message's direction is partly inferred. |
| [When a changing set is stopped](../docs/crossing-zones.md#joining-a-stopped-set) | A resume has four conditions, and keys, joins and edits add cases. |
| [What an edit does to a rule's memory](../crates/proto/src/rules/README.md#edits) | Six kinds of edit meet three kinds of rule. |
| [Who must answer before a shard starts](../crates/proto/src/replication/README.md#the-roll-call) | It differs for a first start and a blackout, and for a possible witness. |
| [Which of two histories wins](../crates/proto/src/replication/README.md#two-histories) | It has five cases. |
| [Which waiting messages survive a blackout](../docs/restarts.md#what-survives) | There are three sources of time, and two have exceptions. |
| [When a message is accepted, waitlisted or refused](../crates/proto/src/leader/admission/README.md) | It takes over 2,000 words. |
| [When a group holds its actors](../crates/proto/src/leader/group/README.md#wide-groups) | Wide groups do not, with ten exceptions. |
| [When a report may be late](../docs/outcomes.md#when-a-report-comes) | An actor's bound has three exceptions. |
| [Which deadline binds a timer](../crates/proto/src/leader/owed/README.md#timers) | Its own and a rule's differ, and so do stops and resumes. |
| [What a crashing handler costs](../crates/node/README.md#crashes) | There are six ways to crash, and three kinds of pause. |

Some words still have several meanings, since commands and file keys carry them: *key* (a client's, a rule's), *release* (a time, a command, a version), *resume* (a message, a command) and *history* (the events, a log's past).

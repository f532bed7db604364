# Only `apply` changes a layout

## The problem

In 0.8.0 a node's own files and the agreed layout [both ruled](files-as-proposals.md), and a merge guessed which parts of a file were merely old. That had had about twenty bugs, and each fix added a guess. Outside tests found eight more: [fleet-4](bugs/0.8.0/fleet-4.md), [16](bugs/0.8.0/fleet-16.md), [17](bugs/0.8.0/fleet-17.md) and [18](bugs/0.8.0/fleet-18.md), [clients-15](bugs/0.8.0/clients-15.md), [admitted-18](bugs/0.8.0/admitted-18.md), [user-6](bugs/0.8.0/user-6.md) and [8](bugs/0.8.0/user-8.md).

## Options

| Option | Result |
|---|---|
| Mend each case | It needs a record of each set's replaced members, a rule for which seed's edit counts, and vetting of a node's own proposal. Not built. |
| Keep edits, but take each whole, and only where the node's last files matched | That ends fleet-4, but not the edits that spread or that nobody vets. Not built. |
| Files found a cluster, and after that change nothing | Chosen. |

Gone are the merge, the rewriting of files, a starting node's wait for its edit, proposals by SIGHUP, the marks of proposed facts in `layout.txt`, and the part-by-part guess at what a user of `apply` has seen.

## What replaces an edit

| Need | Now | Why so |
|---|---|---|
| Fixed settings, a dynamic set's lists, an endpoint's senders, zones' names | `apply --full-stop` | A version on which no node starts could not be undone. So every node vets it with the function that a start uses, and votes for it only then. |
| Half of the nodes are gone | `apply --accept-loss` | It has the unanimous quorum that an edit had. |
| A new program drops a message that the rules name | Apply the rules first. | The node's refusal says so. |
| All addresses change | The files give the routes, and `apply` follows. | A command uses a file's address only where a node answers there. |
| A node has missed a full stop | It asks the others before it starts. | Only if its files differ from its version, so an ordinary start after a power cut waits for nothing. |

A full stop always holds the nodes, also where only the rules change. Otherwise the flag would mean different things for different files. So a head has the number of its last full stop.

`Deployment::add_nodes` stays, since drills and layouts that are made in code have no other way to add a node. It now makes the version itself, as `apply` does.

## What it costs

- An edit with a restart, and a SIGHUP for anything but keys, no longer change anything. A layout that is made in code needs a cluster file for any change but further nodes.
- `status` fails after a restart with an old rules file, until the host has the new one.
- `apply` wants a `layout` first in any directory that has not seen the last change.
- A node whose files differ from its version waits up to 0.3 s at its start, if no other node runs.
- `--full-stop` needs every node in service, where an edit needed most of them.

## What went wrong on the way

- **`status` hid the alert.** Somebody who edits the actors and restarts has the edited file for `status` too, and the nodes refused that. Two ported scripts showed it. `status` now fetches what the nodes run, prints that, and fails.
- **A route passed for an address.** At first `apply` moved any node that answered at the file's address. An operator's tunnel would have become every process's way to that node. Found by reading. The node now refuses an address that its own file does not have.
- **A node could have been unable to start.** One that had first started with a spare in its files had that in `layout.txt`, and the agreed version contradicted it. Found by reading. Once there is an agreed version, that alone says which nodes there are.
- **A node without a lease passed for silent.** A command that could not fetch the files from a node forgot that it had answered, so that node vetted nothing. The test of routes showed it.

## The question to a new member's set

`leader/stops/additions.rs` and `leavers.rs` stay. `--full-stop` can still put a present actor in a set. They also give an added machine the stop of each paired button that holds its set, as `growing::a_new_machine_is_held_by_each_button_that_holds_its_set` demands.

## The check

`every_process_runs_only_what_a_command_has_applied_and_every_node_starts`, in `contract/own_files.rs`, draws commands, full stops, starts from seeds, and restarts and reloads with old or edited files. One node loses its power during each vote or the writes after it. The simulator has no `layout.txt`, so the records are left to the tests in `commands`.

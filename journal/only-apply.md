# `apply` as the only way to change a cluster

Not built. [only-apply.patch](only-apply.patch) is its first step.

A node's own files and the agreed layout [both rule](files-as-proposals.md), and a merge guesses which parts of a file are merely old. That has had a dozen bugs. The plan is that files found a cluster, and after that change nothing but their node's address, `mtu` and paths.

## The patch

It deletes the merge, the rewriting of files and a starting node's wait for its edit: 422 lines out, 30 in. A node with an agreed version runs that, and `status` says what its files would change if given to `apply`. It compiles, with one unused field.

Of the 156 tests in `commands`, 127 passed with it, 18 failed, and 11 had not ended after 400 s on a busy machine. Nothing else was run. The failures were not traced one by one. By their names, most edit files and restart.

## What stands in the way

`apply` cannot yet do all that an edit does, so the patch would leave no way to:

- change `tick`, `drift_ppm`, `report_bound`, `settle_within` or `planning_workers`. They are in the handshake, so nodes cannot take them one at a time. `apply` would agree on a version that holds every node until its restart;
- change a dynamic set's first members or candidates, take a sender from an endpoint, fill an empty set, or rename a zone;
- retire half of the nodes, which no vote can do. That needs a command that forces a version on those that are left;
- change the rules while no node can start, as when a new program drops a message that they name.

It also breaks SIGHUP and `Deployment::add_nodes`, which 0.7.0 documents.

## The question to a new member's set

The plan also deleted `leader/sets/additions.rs` and `leavers.rs`, since an added machine always starts stopped. But they do more than find out whether to stop it. They give it the stop of each paired button that holds its set, also after [a move](live-moves.md). With only a default stop, one button's resume would free the machine while another is still pressed. `growing::a_new_machine_is_held_by_each_button_that_holds_its_set` demands that. Only the part that tells an edit from a first start can go.

## Next

Let `apply` agree on versions that need a restart, and add the forced version. Then apply the patch, and give each failing test an `apply` in place of its edit.

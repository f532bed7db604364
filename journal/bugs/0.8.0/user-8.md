# user-8: a rolling upgrade that ships the rule for its new message splits the cluster, and then halts a zone

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang
- **Takes:** No fault. upgrading.md says of a changed message: "Add the new name to the rules. Upgrade the nodes before the clients." `apply` refuses that rule while old programs run, and the new binary's `check` passes it. So the rules file goes to each host with the binary.
- **Seen:** After each of the first nodes, `status` exits with 0. Once most nodes have the file, they agree on it, though the rest cannot compile it. From then on:
  - Actors on new nodes cannot reach actors on old ones. Every such send is `Unconfirmed`, and the old zone's carriers stand still. An actor's stop is `Unconfirmed` too, but still trips.
  - The node that tipped the vote never becomes ready. So `systemctl restart` would never return, and step 4 waits for ever.
  - Its shards are down to two old nodes. Upgrading either of them halts the zone. It came back only after the last node's upgrade, under a restart hold.
- **Cause:** Only `apply` asks the nodes whether they can run a version (`crates/tidegate/src/commands/operate/apply.rs:94`). A node's own proposal is not vetted. The old nodes then only log an error, at `crates/node/src/layouts.rs:405` (read, and seen in their logs).
- **Same mistake elsewhere:** Probably any edit of nodes' files that needs the new program, such as a trip for a new stop (not run).
- **Likely fix:** Do not put a proposal to the vote while a running node objects. In the manual: upgrade every node, then `apply` the rules, then send the new name.
- **Runs:** 4 of 4, and once on the quay. Control 0 of 3.

Test: `testing/bugs/run.py user-8` is expected to fail.

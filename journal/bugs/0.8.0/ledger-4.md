# ledger-4: a `watch` whose reader had frozen counted as working, and one crane lifted alone

Status: fixed

An outside test showed it in 3 of 3 runs, and on 0.8.0. Six seconds after an ordinary command was printed and not read, `status` was healthy and a tandem lift was delivered. It is a second case of [user-9](user-9.md).

**Cause.** The client knew that `watch` was still passing a signal on only if that signal braked. With nothing else waiting, it had no reason to say that its program was hung.

**Fix.** `watch` counts as passing a signal on while it writes any line, and whenever it waits for its reader. It begins to wait once the output has not been empty for half a second, also after `attached` and `silence`.

**Cost.** It takes up to 2.5 s until a call says that the gateway is hung, and a group can still pass in that time.

**Test.** `watch_is_hung_while_any_line_stays_unread` in `crates/tidegate/tests/commands/relaying.rs`.

# steps-1: accepted work with a narrow window may miss while `apply` changes the rules

Status: open

Found by models during [the refused work](../../refused-work.md). In 3 of 600 seeds there, one accepted message or group missed during an `apply`, with no fault.

Cause, by reading: every shard is handed over and back, and a window of 5 ms can fall in the gap. 0.6.0 also takes up new rules by a hand-over. In 60e17934 a leader takes the step within its term.

It is only suspected here, and has no test. In the simulator, 2,400 held messages with windows of 5 ms lay across six orders to drain and undrain their leader. None missed, with syncs of 0.25 to 4 ms. Groups, and `apply` itself, were not tried.

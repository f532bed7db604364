# Asking a quiet link for a clock sample

A link's clock bound widens by 4 ms a second, so a sender asks for a sample before it uses one that has been quiet.
One wide seed had a held message refused as `clock_too_uncertain` after 46 s of quiet. Reading the code gave two ways
in which the request was skipped, and a scripted test showed each (`contract/quiet.rs`).

- A request without an answer meant "this peer does not answer, so do not wait for it", for ever. One that was lost in a
  short partition thus spoiled the link's next use, a minute later. Stops had the same rule: an actor's stop to another
  zone did not run, in a healthy cluster. A request now counts for 500 ms.
- Only the first unsent message's slack was looked at. A far deadline in front let a near one leave with the old bound.
  The least slack of the first 256 now counts. It is computed only for a link that has been silent for a second.

Not chosen: asking again for every stop. Requests share a timestamp with the sampling that reconnects to a restarted
node after 200 ms, and steady stops would have starved that. With 500 ms, links that are kept fresh behave as before.
What remains is a message within 500 ms of a lost request, which still leaves with the old bound.

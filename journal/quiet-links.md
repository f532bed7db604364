# Asking a quiet link for a clock sample

A link's clock bound widens by 4 ms a second, so a sender asks for a sample before it uses one that has been quiet.
Wide seed 1000002192 had a held message refused as `clock_too_uncertain` after 46 s of quiet. Replayed at be3db06, its
cause was a second stream that left while the first one's request was still on its way. Streams now wait for that.

The first guess at that seed was wrong, but led to two more ways in which the request was skipped. `contract/quiet.rs`
shows each.

- A request without an answer meant "this peer does not answer, so do not wait for it", for ever. One that was lost in a
  short partition thus spoiled the link's next use, a minute later. Stops had the same rule: an actor's stop to another
  zone did not run, in a healthy cluster. A request now counts for 500 ms.
- Only the first unsent message's slack was looked at. A far deadline in front let a near one leave with the old bound.
  The least slack of the first 256 now counts. It is computed only for a link that has been silent for a second.

Not chosen: asking again for every stop. Requests share a timestamp with the sampling that reconnects to a restarted
node after 200 ms, and steady stops would have starved that. With 500 ms, links that are kept fresh behave as before.
What remains is a message within 500 ms of a lost request, which still leaves with the old bound.

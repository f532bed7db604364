# core-6: failed groups stay in their coordinator's memory until their deadlines

Status: open

Found in 0.8.0 by reading, as the second case of [core-3](core-3.md). No fix has been tried.

A group that is refused or aborted leaves a record of about 1.7 kB in the leader until its deadline, and no setting bounds those. It takes a steady flow of failing groups with long deadlines.

Likely fix: have members confirm an abort as they do a commit, and forget it once all have.

No test shows it.

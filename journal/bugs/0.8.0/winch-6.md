# winch-6: a client with a lost layout sends to the wrong actor, or is never called braked

Status: fixed

An outside test (a model) found three more forms of [winch-3](winch-3.md). A message to a lost actor ran at the one that had its slot by then. A gateway announced the lost fence, so no node called it braked. And a button that ran through a full stop, which put a machine back into its set, skipped that machine. The fix and the tests are the same. The first two forms were not run again, since such a client now gets no session.

# The C interface

Opaque pointers are usual, but a close on one thread frees what another waits on, and a second close is a crash. Handles are numbers in one table and are never reused, for one lock and one `getpid` a call. Texts belong to the calling thread for the same reason. A signal's zero value is "go safe", so code that ignores a status still brakes.

A queue of signals filled by the network thread would have been simpler than an `eventfd` as a waker. But a command counts as delivered when it is taken, and its expiry must be checked on the thread that acts on it.

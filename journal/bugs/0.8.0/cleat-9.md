# cleat-9: SIGTERM to a busy `watch` is now and then a crash, though its reader keeps up

Status: fixed

An outside test (a model) found it before the release of 0.9.0: 6 of 96 ends stopped the machine, with 300 commands a second and a reader that emptied the output every 400 ms. At a signal `watch` looked for an empty pipe once a millisecond, while it went on filling it.

It now asks whether all that it had printed before the signal has been read. To stop printing would also have worked, but would hold back a trip for up to half a second.

Test: `testing/bugs/run.py cleat-9`.

# earlier-3: a gateway on an old kernel failed, and was not told why

Status: fixed

Found by an outside test that tried public reports against other systems (a model), with a preloaded library in the kernel's place.

Cause: every socket needs `UDP_GRO`. Its error was passed on bare, and no page named an oldest kernel.

Fix: the error and the README name Linux 5.0. Going on without the option was weighed and left: sending needs `UDP_SEGMENT` too, and no test here can run such a kernel.

Test: `testing/bugs/hosting/odd-hosts.py`, in CI.

Cost: none.

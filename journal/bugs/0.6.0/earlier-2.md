# earlier-2: commands ignored signals as a container's first process

Status: fixed

Found by an outside test that tried public reports against other systems (a model). `watch`, `history --follow` and `live` ran on until they were killed.

Cause: Linux gives process 1 no signal for which it has no handler, and only `node` and `up` had one.

Fix: as process 1, every other standard command takes SIGINT and SIGTERM, and exits with 128 plus the signal's number. An init in the image would have mended only that image, and not users' own.

Test: `testing/bugs/hosting/odd-hosts.py`, in CI.

Cost: none.

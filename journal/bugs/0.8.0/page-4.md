# page-4: adding a machine by the manual fails `status` for a minute

Status: fixed

An outside test (a model) found it in 0.8.0, in a browser. A new machine starts with a default stop, before a gateway can attach. That stop's command was refused, and counted as a failed stop, a late brake and a machine that is not braked. The history blamed a stopped set, though none was.

A command of an actor that only default stops hold, to an endpoint that has never had a gateway, now fails no stop. The machine shows in amber, as stopped and without a gateway. Once somebody stops it, it is red as before. The history says `default stop`.

Test: "an added machine is stopped and waits for its gateway" in `crates/cli/tests/pages/fleet.test.mjs`.

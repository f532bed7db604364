# known-15: the live page listed an actor as stopped though nothing braked

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** It has three parts. A gateway whose program hung looked alive, which is [page-1](page-1.md). `status` exits with 0 although every gateway is dead. That stays, as the manual says, so that a machine which is switched off holds up no upgrade; its text names them. And an actor with no trip, whose stop's handler sent no safety command, was listed as stopped.

**Cause.** Whatever was not known to have missed a command was taken to have braked.

**Fix.** The state records the entry of each actor's stop. A line with no command since then is unknown, as is an endpoint that has had none. The page is amber meanwhile.

**Test.** `a_stop_that_sent_no_command_is_not_known_to_have_braked` in `crates/sim/tests/contract/presence.rs`.

Cost: one number in the state for each actor that was ever stopped. A stop with no trip from before 0.7.0 is unknown until its resume.

Since 0.8.0 [every stop brakes](../../every-stop-brakes.md), and we removed that number as needless. That was wrong: the test then showed a machine as braked on the strength of its last resume's command. The history also lists stops that sent no "go safe": one from before 0.8.0, and a `stop` that the rules do not count as one. So the number is back. `a_declared_stop_that_sent_no_command_has_braked_only_once_go_safe_is_taken` covers the usual case.

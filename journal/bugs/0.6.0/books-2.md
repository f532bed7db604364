# books-2: an old safety resume ran after an ordinary stop that had not counted yet

Status: fixed

Found by an outside check of clients' records (a model), on real processes with no fault. In about 70 of 100 tries a timer's move was the gateway's last word.

Cause: a resume is judged by the logged dates of its actor's stops. An ordinary stop has none while its handler runs, while it is logged in pieces, or until its group's verdict. Its brake was then lost through [books-6](books-6.md).

Fix: a safety resume waits while its actor has such a turn that it may undo, and is judged once that has counted or has been undone. That covers a closing that is no declared stop, by its key and holder. A resume that has its sender's next safety message behind it is superseded, so that no stop waits.

| Other options | Why not |
|---|---|
| Supersede the resume at once. | The stop may never count. Its group's verdict may also be known elsewhere, so that the resume is rightly later. |
| Log the date when the turn starts. | It takes one more entry, and leaves a date for a turn that is undone. |

Tests: `standing_stops::uncounted` in `crates/tidegate/tests/turns`, and `testing/bugs/stops/uncounted-stops.py` on real processes. The cases with a lone stop were seen to fail without the fix. Those with a group were first set up wrongly: a member far over its budget stalled the vote, so the stop was undone and rightly ran again after the resume. They were not rerun without the fix. No test has a stop that is logged in pieces, and the swarm has no such property.

Runs: the finder's script has 0 of 100 in each of five forms: alone, with an interlock, with a safety brake, and in groups of 2 and 64. Its control passes.

Cost: such a resume waits for a slow handler or a verdict, and is `Missed(Superseded)` if its deadline comes first.

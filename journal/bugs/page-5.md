# page-5: a resume that was rightly missed was called a failed stop

Status: partly fixed

Found by an independent test of the live page and the reports (a model). The page said "Stops have failed".

Cause: nodes count all failed safety messages together, as the manual promises for `stop_failed`.

Fix: the page says "Stops or resumes have failed", and names its figure likewise. It still does not tell the two apart.

Test: the browser test of failed stops.

Cost: none.

To see what is left: broadcast a stop, and send one crane a resume with `backdate_ms: 2000` and `within_ms: 5000`. It is rightly missed, and the page turns red.

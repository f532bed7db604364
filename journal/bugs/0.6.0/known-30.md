# known-30: a few seeds break a promise under heavy loss, or with large payloads on a narrow link

Status: open

Found by an outside reading of the manual and the journal (a model). At 20% loss, 2 of 60 seeds did. With large payloads on a narrow link, 5 of 80 had a late stop. [The journal](../../plain-stream-sending.md) has the runs. Neither was traced.

No fix was tried. There is no test, since a search that is sure to find one takes hundreds of drills.

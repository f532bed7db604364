# drill-10: the other known gaps

Status: open

Found by the project's own drills. `plain` past its limit misses accepted messages. So does the start of a flood on a narrow link. Delivered groups fall as the offer rises. On a network that holds packets up, accepted work misses and gateways are told late. The script tries only the first.

The cause is not known. No fix has been tried yet: lost data and wrong answers came first.

Test, expected to fail: `testing/bugs/run.py drill-10`.

# strain-11: beside a flood of bulk groups, control groups are refused while new bulk is accepted

Status: open

Found by an outside test under stress (a model), on real processes. 2,000 bulk groups a second named one crane. In four runs 6 to 24 of 100 control groups were refused, while about 1,100 bulk groups of the same seconds were delivered.

Cause, read in part: bulk leaves the first half of its slack free when it is booked, but earlier bulk has filled that half by then. No fix was tried.

There is no test. Ten forms of that load in the simulator refused no control group. They had 500 to 4,000 bulk groups a second, syncs of 0.25 to 2 ms, and control deadlines of 50 to 200 ms. So the cause may also need the runtime's own processor time.

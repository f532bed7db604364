# Where the main job's time goes

## The question for 200 machines

One 32-core machine carries a quarter to two fifths of `peak-equipment`, so there every node waits for a processor, and that hides all else. Only a host for each node can show what a stop waits for at the full load when processors are to spare, and why its last machines are last. The job has 200 nodes, so no smaller cluster runs it at its size.

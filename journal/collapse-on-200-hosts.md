# Two days that collapse on 200 machines

## The question

On 200 machines 0.8.0 carries the peak that it was tuned for. A day of short deadlines at the same rate had 172,000 of 400,000 messages a second on time, and 1,000 nodes with their gateways had 157,000. One machine repeats some causes, but it cannot carry either load, and its packets cost a tenth as much. That those causes explain the 200 machines is inferred. So: does `mixed` collapse there on 7da2bb0e, where does its time go, and how much of that do the fixes win back? Both days need all 200 hosts, as their cost lies in the number of peers.

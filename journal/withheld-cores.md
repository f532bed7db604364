# The spell in `peak-equipment`: a wipe, or the host?

## The problem

At 9a8161a, a whole run failed 1,040 brakes, nearly all from 189 s to 222 s. A wiped node was out from 185 s to 195 s. The hypervisor withheld 252 core-seconds, at times that nobody recorded. The run before had failed 16, so this could have been a regression.

## What points to the host

- **Every zone failed.** From 202 s to 206 s no stop was on time in any of the twenty. The wiped node holds shards of one.
- **The times do not fit the wipe.** The three seconds after it carried everything. By 192 s, 39% of stops failed, three seconds before the node came back. So its return, its handshakes and its catching up did not begin the spell.
- **A wipe on a full machine does no such thing in small.** Twenty real nodes on three cores, refusing nearly all bulk, braked 221 of 235 stops through one. They had one bad second as the node died, and none as it came back. Forty simulated nodes on four cores braked 391 of 392.
- **Nor at full size.** On a calm host that refused half the load, 22 s of `peak-equipment` with a wipe of the same node had 1 stop that did not brake, 5 that were not confirmed, and no violation. That build had the [fix for rounds](needless-raises.md), and the small runs did not.
- **Withheld cores do it with no fault.** 252 core-seconds over those 33 s would be 7.6 cores. On a host that withheld 7.3 to 10.7, six runs of `peak` at 9373d929 confirmed 0% to 74% of stops. In three tries `peak-equipment` did not even start there.

So it was very probably the host, and the collapse is [drill-1](bugs/drill-1.md). That stays an inference. Whether the node's return at 195 s deepened the spell is not known.

## What changed

A drill now records the idle and the withheld cores of each second, so the next spell needs no inference.

## Six cores were not idle

That figure was 32 less the 25.7 of a report. It was an average over the spell too, and included what was withheld and what the drill itself took. In six runs that refused half their traffic on calm hosts, the kernel counted 1.9 to 2.9 idle cores.

They are not to be had. With the shedder blind to a full host, no core was idle:

| three runs of 5 s | thousands on time a second | stops not braked, of about 500 | takeovers |
|---|---|---|---|
| as it is | 155, 198, 175 | 1, 1, 0 | 4, 4, 2 |
| refusing nothing for a full host | 30, 260, 153 | 520, 2, 124 | 239, 69, 282 |

# A cheaper stop

## The problem

A stop to 63 machines took 556 datagrams, and braking needs the first 73. On a link of 2,500 packets a second that is 14 ms from each node, which was enough to depose its leader. The aim was 350, with no weaker brake under loss or with a dead node.

## Where they went

Simulated, `stops-alone` with no limit, 118 stops. Datagrams are counted by their most urgent frame.

| | before | now |
|---|---|---|
| stops | 10 | 10 |
| trips and commands | 189 | 126 |
| gateways' answers | 190 | 70 |
| answers passed on to the leader | | 13 |
| entries and acknowledgements | 60 | 61 |
| vouchers, receipts, commit notices, word of the brake | 88 | 71 |
| the rest | 19 | 7 |
| all | 556 | 358 |

The difference that stops make to `whole-load` with no limit is 354 and 361 each in two seeds, against 535. So the aim is missed by about ten.

## What was chosen

- **The second follower's trip is spare.** It leaves after 3 ms if the stop's entry has not come, and after 9 ms if that has not counted. A counted turn has a command, which brakes too. The leader's copy follows the same rule. Over a radio, on a lossy link, with two listeners, with a silent leader or with under 15 ms, it leaves at once as before. By itself this took confirmed stops from 78 to 97 of 100 in `many-stops` at 4,500 packets a second, and control from 80% to 97%.
- **One answer.** A gateway keeps the trip's answer for up to 2.5 ms, and sends it with the command's to the follower, which passes all six on in one datagram. It saves 50 datagrams on a calm link, and nothing on a short one, where the command comes later than that.
- **No heartbeat just before a stop's entry.** A leader sent one as soon as it had safety work, 16 for each stop.

The price: if the one trip is lost, the brake waits for the command, about 2 ms more. With the first follower dead and 20% loss, a review measured 17 ms at the 99th percentile, against 2.4.

## Other options

| option | why not |
|---|---|
| the one answer goes to the leader | If the leader dies just after its commit notice, nobody tells the button of the brake. A follower that dies is covered by the leader's repeat. |
| the leader sends the one trip | Trip and command then share one link and one process. |
| spare copies only while links queue | This was the prototype. It saves nothing on a calm link, where processors pay for them. |
| hold back the third voucher, or the plain receipt | 9 each, but they are what confirms a stop under loss. |

## Wrong guesses

- Holding the answer on every link made radios repeat: `radio` went from 130,000 datagrams a second to 160,000. It is held only where the round trip is under 3 ms.
- A hold of 4 ms made word of the brake late when no command came.
- A second follower with two dead fellows still waited its 3 ms.
- Letting spare copies follow the queue with no cap made a lost trip 27 to 167 ms late after a spell of jitter between nodes.

## What is left

An entry for six machines has 1,900 bytes, and so takes two datagrams: 20 could go there. A follower's old timer vouches for five commands a stop that need no voucher.

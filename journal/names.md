# One meaning for each type's name

A review counted seven types called `Standing`, six `Claim`, five `Mark` and six `Place`. A search for one found the others, and an import said nothing of which it was.

| Option | Verdict |
|---|---|
| A new word for each, in variables, modules and comments too | Best to read, but it touches most of the protocol while seven changes were under way there |
| A qualifier where the comments already use the word, and a new word where they do not | Chosen: about 110 files, one word in each line, and every comment stays true |

| Was | Is |
|---|---|
| `Standing` | `KnownLog`, `Readiness`, `ProbeAnswer`, `PassState`, `Presence`, `FollowerReport`; `Standing` is only the commands that still stand |
| `Claim` | `KeyClaim`, `TimeClaim`, `GroupClaim`, `SeatsClaim`, `PassClaim`, `MemberClaim` |
| `Mark` | `LineMark`, `RingMark`, `CellMark`, `TrafficMark`, `ClockMark` |
| `Place` | `WorkerPlace`, `SetPlace`, `TripCopy`, `ExpiryKey`, `Location`, `StackPoint` |
| `Epoch` | `AttachmentEpoch`; `Epoch` is only a stream's |
| `Roll`, `Permit`, `Witness` | `RollCall`, `RulePermit`, `Sampler`; the plain words are a set's roll and a client's permit |

No format changed, since postcard writes no names.

Left: the words in variables and comments, a term's `epoch()`, and the smaller families `Stage`, `Told`, `Tally` and `Room`.

# Keys of rules

## The problem

A key was whatever text serde gave, and only a field's name was checked. `1` never met `1.0`, a hash set differed from
itself, and an alias passed the check but was never found. A stop with such a key closed nothing.

## Text stays, types are checked

Cells are stored under the text, so a new encoding would have opened every stored interlock. Instead the file is refused
unless equal values have equal text. A field's type is found by feeding it made-up values. The types' fingerprints could not
serve: they tell `u8` from `u32` and a newtype from its content, which meet, and do not tell a set from a list.

Sorting hash sets was the alternative to refusing them. It needs a serializer of our own around every key, and stored
cells in another order would have opened. Only the sign of zero is normalized.

Serde lists aliases among a struct's fields without saying whose they are. Derived code reads a name or a number into one
enum, so comparing discriminants gives each name's position.

## A key that cannot be read

An ordinary message is refused. A stop cannot be, so it is remembered under one reserved key that all others consult. At first any
`until` opened that key, so a resume for one lane lifted a stop that may have been for another. Now a key passes only if its
own cell has a later opening. Listing the opened keys in the reserved cell would have had no bound.

`None` and the text `null` had one spelling, and a text could spell the reserved key. Stored cells are far likelier to be
under `None`, so it is the texts that got a prefix.

Decoding 4 MB of JSON for one key stalled the node's own thread long enough to cause takeovers. Skipping to the field would
still be linear, and postcard cannot skip. So above 4 KiB a worker reads all keys once. Smaller messages are decoded at
admission and again at the gate; that cost was not measured.

## Senders

A client's id is drawn for each run. Deriving half of it from the key's name would have needed no state, but leaves 32
bits to tell runs apart. So a shard logs the name with the first message that needs it, for leaders that never met the client.

## Aliases

Failing a turn whose JSON means another kind than its envelope says would be enough for rules. But a stop sent that way
used to brake. So admission gives it its own kind, and only what is too large to decode there fails.

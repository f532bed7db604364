# Keys that allow no more than was meant

## A stop button could resume

A grant named a priority and targets. A resume is a safety message to the same actors as the stop, so every button on the quay could also release it.

Grants now name kinds. A key is derived from its encoded grant, so a plain new field would have voided every key. The new part is appended, with a version, only if it limits the key. Old keys are derived as before, and taking the part off a new key gives a claim with another key.

The hard part was the default, since the runtime does not know which safety message is the stop.

| Default for a safety key | Why, or why not |
|---|---|
| Only `stop` | A program that calls it `halt` gets a button that cannot stop, and learns so in an emergency. |
| None: require `--kind` | Safe, but it breaks the command that 0.3.0 documents, even where there is no doubt. |
| **All but `resume` and the resumes that trips name; refuse if a type has two other safety handlers** | Never takes away a stop, and asks only where there is doubt. A binary without the program's actors cannot see that doubt. |

## Keys that do not record their rights

Keeping old keys valid left [admitted-22](bugs/0.6.0/admitted-22.md) open. A button's key from 0.3.0, with `kinds = "all"` added by its holder, is byte for byte the key that 0.7.0 issues for `--any-kind`. A gateway's key from 0.4.0 is likewise what `NodeKeys::issue` makes of numbered endpoints. A node sees a claim, and the key that is derived from it. So no rule can stop the first of each pair and spare the second, if they share a secret.

| Option | Verdict |
|---|---|
| Guess a narrower grant from the file (0.7.0) | The holder edits the file. |
| Refuse every key without a new mark | Every button and gateway of a site would be down until it had a new key. |
| Without the mark, bar resumes from every key that is no operator's | It takes resumes from planners' keys, whose default has always been all kinds, and from every key of a cluster that 0.7.0 founded. |
| Refuse the session of a key that may be an early one | A console's stop would fail because of its resume. |
| **Withhold the two rights, and only where nothing shows a later release** | Built. |

Three things show a later release, and a holder can forge none, since each goes into the key's derivation:

- The mark `explicit`, which every new key has.
- A later part of the grant. `reads` came after kinds, in 0.4.0, and `endpoint_names` in 0.5.0.
- The secret. One that 0.7.0 made for a new cluster begins with a tag, and no early release has issued keys from it. A rotation keeps the first 64 bits, so it does not bring the tag.

That leaves one kind of key from the command line of 0.7.0 that loses a right: `--priority safety --any-kind` alone, on a cluster from before 0.7.0. The test has nine keys that the real 0.7.0 issued under each kind of secret, and 17 of the 18 keep all their rights.

The client still refuses the unedited file, so that its owner learns of it at a start, with the command to run. The command has a placeholder for each numbered endpoint, since which machine a number meant is just what is in doubt. Old keys of operators and planners meant what they mean now, and load.

## A revocation that did not revoke

The file is replaced by a rename, so root's edit gave it to root. The nodes could not read it, logged one line and kept the old keys. The same rename replaced a symbolic link and left its target alone. Both are kept now, and a failed reload is a trouble and is retried.

`revoked` was optional and came last, so a file that was cut after `secrets` was valid. A checksum would need a new file version and forbid editing by hand. Requiring the list is enough: it was always written, and a test cuts the file at every byte. An older but whole copy of the file still undoes a revocation.

## Nonces after a restored memory snapshot

A restored process has its old session keys and counters. Two AES-GCM messages under one nonce give away their XOR and the means to forge. This was found by reading; the test seals with two copies of one session.

| Option | |
|---|---|
| Notice the restore, and shake hands again | No signal covers every hypervisor and checkpoint tool. |
| AES-GCM-SIV | `ring` lacks it, and it takes two passes. |
| A salt for each cycle of the I/O thread | A snapshot within a cycle still repeats it, over different bytes. |
| **A salt for each envelope** | Drawn once the bytes are fixed. It costs 7 bytes a datagram and one `getrandom`. |

`link_cost`, 100-byte envelopes, three alternating pairs on a busy machine: 0.85, 0.78 and 1.30 µs before, and 2.24, 1.63 and 2.01 µs after. With four bytes, a session of 2^24 datagrams that is run twice would repeat a nonce with a chance of 1 in 256.

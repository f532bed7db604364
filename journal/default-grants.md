# What a key gets by default, and who is told of a rotation

Five finds of outside tests had one shape: a default gave a key more than its issuer meant, or less, and nothing said so. They are [admitted-23](bugs/0.8.0/admitted-23.md), [clients-4](bugs/0.8.0/clients-4.md), [user-4](bugs/0.8.0/user-4.md), [user-3](bugs/0.8.0/user-3.md) and [admitted-24](bugs/0.8.0/admitted-24.md).

## Kinds

| Option for a safety key with no `--kind` | |
|---|---|
| All but resumes, as in 0.8.0, with a better guess at the program | No. A list of what is barred can never be complete: the issuing binary may be another, and programs grow. |
| A new grant, "whatever the rules in force call a stop" | No. It follows edits of the rules, but is a new part of the key's format, and a key whose program declares no stop would be deaf with no word at its issue. |
| The list of the stops at its issue | Taken. It needs no new format, and deletes the guess. A stop that is declared later needs a new key, and is refused as `forbidden` until then. |
| Always demand `--kind` | No. It breaks the most common command, where the answer is plain. |

Keys below `safety` get all but resumes. Demanding `--kind` of every planner was not chosen: ordinary moves are what such keys are for, and stops and rules still bar them.

## Rotations

| Option | |
|---|---|
| A refused client reads its key file again | No. A client that was given its key in memory has no file, and one whose file was forgotten stays dead in silence. |
| Nodes list old keys only after `switch` | That was the first design. But a node that never got the SIGHUP for `switch` accepts both secrets and lists nobody, so `retire` would pass. |
| Nodes list them from `add` on, and `retire` asks | Taken. The list is an alert, so it needs no new question, and `status` and the metrics show it. |

`retire` goes on if a node is silent, and names it. A client keeps in touch with all replicas and fallback nodes of its targets, so one silent node hides none. At first it also went on if no node answered under either secret, taking the cluster for down. An outside test [showed](bugs/0.8.0/safe-2.md) that nodes also turn away an edited cluster file. It now asks for the layout in force, and refuses if no node answers. `--force` is there because a thief who has the cluster key can keep a client running under any name.

## The live page

A random path at each start is the usual way. But a display in a control room would then stay dark after each restart of `live`, where today it finds the page again. So the path is derived from the key. Whoever can bind the port while `live` is down can learn it from a browser that is still polling.

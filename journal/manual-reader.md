# A newcomer follows the manual

The reader was a model that played a port engineer. It had the README, the user pages, a debug build of 0.8.0 (42ed36b1) and the Python package. It read no source, test, internal page or journal entry. The cluster was the one that `init` writes: three nodes on loopback, on an overloaded host. Stops had deadlines of 2 s, so nothing here measures speed.

## What was tried

| Task | Result | Was the manual enough? |
|---|---|---|
| Start a cluster, and write a gateway | The crane's gateway ran as printed. | For a crane. No page gave the kind of a carrier's command. The reader guessed `drive`, and learned `bring` from the gateway's log. |
| Stop and resume the quay | Both gateways braked, got no move while stopped, and moved after the resume. | Yes |
| Add a carrier, and drive it | It started stopped, and moved after a resume. The other gateways needed no restart. | Yes, once `bring` was known. |
| Back up, lose the data, restore | The added carrier came back with its job, and moved after `release restart` and a resume. It worked with an old cluster file, and again with `layouts/` deleted too. | Yes |
| Move a carrier to a new set, and retire it | `apply` refused until it was parked. The old set's stop then left it running, and the new set's braked it. Once retired, it refused messages. | Yes |

A gateway that was killed needed a resume, and one that left on SIGTERM did not, as the manual says.

## What failed

**`tidegate stops` keeps listing a retired machine.** It has since been [fixed](bugs/retired-stops-1.md).

1. Move `carrier/6` to a set `yard`, and broadcast a stop to `yard` with the operator's key.
2. Park the carrier, and retire it.
3. `stops` still lists it, though `actors --stopped` is empty. A resume is refused as `retired`, and `unpark` and `inspect` say that no such actor lives.

The line was still there 90 s later. A later stop of the quay with the same key joined that line, and so was shown 20 s older than it was. A restart was not tried, nor retiring a machine that only parking had stopped.

## What was mended in the manual

| Page | Gap or surprise |
|---|---|
| `clients.md`, `gateways.md` | The example's messages and commands were listed nowhere. A resume reaches the gateway as a command, so the first gateway prints `braking` for it. |
| `brakes.md`, `runbook.md` | In the example most machines have no gateway. So `--braked` exits with 1, and stops and resumes count as failed, though every outcome is `delivered`. |
| `applying.md` | No step said to replace `cluster.toml` after `apply`. Until then `status` remarks on it, and `key issue` knows no new name. `layout > cluster.toml` empties the file and fails. |
| `applying.md` | A stop with `--braked`, to a set whose only member has retired, exits with 0. |
| `backups.md` | A restore also raises `stop_late_at_gateway`, and logs `this directory is a copy`. |
| `fleet.md` | `actors` says `default stop of a stopped set` where no set was stopped. |
| `buttons.md` | `stops` shows `-` as the set after a broadcast to `quay`, merges stops, and lists the retired machine. |

## The product's wording, left as it is

- `unpark` succeeds with `carrier/6 is not parked`, which reads like a refusal. It has since become `is unparked`.
- With old files, `check` says that a node "does not leave out actor carrier/6, leave out endpoint drive/6, change set quay".
- After the restore, `status` gave 3 under `STOPS` and 9 under `FAILED`.

# What `apply` may undo

This was the design of 0.7.0 and 0.8.0. `apply` now [compares whole files](bugs/0.8.0/fleet-18.md) with those that its user has seen.

## The problem

`apply` compared whole files with the newest version. So a directory with an older rules file dropped whatever someone else had added, and exited 0. The manual's first example did it.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| Ask before any rule is dropped | Every script that edits rules breaks, and a habit of saying yes protects nobody. |
| A version number in the printed file | Files that are kept by hand have none, and it says nothing of the rules file. |
| Refuse an earlier rules file together with a new change | An old file with one rule added, or with no change at all, still drops the rule. |
| That, and a record of what each directory has seen | Commands write a file. A fresh checkout has no record. |

`layout` records what it prints and `apply` what it sends, as digests in `.tidegate-seen`. One operator who keeps applying from one directory meets few refusals. `--base` is for directories that cannot be written, and for jobs that know their version.

## What it allows

A directory with no record may change a synchronizer that has been the same since the first version, if it changes only rules. That is every cluster's first `apply`, and nothing tells the directory that started the cluster from another. Two people who share a directory share its record.

# Accepting another version of a package

## Problem

A patch of numpy reruns five hours of work, and rightly so by default. `--from-cell` avoided it, but ignored changed inputs and code
too, and the next plain run executed everything. The decision must be one user's, and must leave no wrong result for anyone else.

## Options

| Option | Outcome |
| --- | --- |
| Report the old version for the new one | Rejected by reasoning. New results would be saved under the old version, for everybody. |
| The same, in a private namespace | Not built. Namespaces belong to imports, with their own GC roots, and a notebook has only one. |
| Copy the entries under the new version | Rejected by reasoning. Everybody with that version would get them. |
| Let this user's checks take the old version for unchanged | Chosen. |

That needed [versions to be observations](package-use.md#versions-left-the-fingerprint). Every record stays true. A cell that executes
under the decision and reuses older tasks observes both versions, so it holds in no real environment, and only for a user with that decision.

## Where the decision lives

In the checkpoint's source record, which a run loads anyway, and which a bundle carries. Each later checkpoint repeats it, and the
catalog has it as text for listings. A kernel that started earlier, or another user of the name, commits checkpoints without it. So a
miss for a package searches the log, and the latest decision wins; a revocation is an empty one.

An import does not pass it on. That costs a partner one command, `--no-verify`, and keeps the rule free of exceptions.

## What I missed at first

- Archived entries are found by a digest of the present states, so the old version's entry was out of reach once a colleague had run
  a third version. The lookup now tries the digest of each accepted environment.
- The first version had only `--force`. Both notebooks of the main job's test have timers, so every user would have passed it, and
  waived real differences too. `--accept NAME` names what varies, as in `verify`.

## What remains

The state of a library that an import patches is identified by the importer's versions. Replacing them by the accepted ones would let
a colleague with the new version restore an older cell, so I left it: after an edit of such an import cell, the library's users execute again.

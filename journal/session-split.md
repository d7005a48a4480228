# Splitting `Session`

## Problem

`Session` had 20 attributes and 28 methods for three jobs: the connection, the view of files and the submission of tasks. Every part of
`client/` took the whole object, so 29 modules formed one import cycle, counting the imports for annotations. A test of `find_matches`
needed a fake session, and broke when matching used one more attribute.

## Options

| Option | Outcome |
| --- | --- |
| Three base classes | Rejected by argument. No caller changes, but each part can still reach every other through `self`. |
| Two parts behind delegating methods | Rejected by argument. It keeps the 28 methods. |
| `Session` owns a `FileView` and a `Submitter`, and each module takes the part that it uses (chosen) | About 65 files changed, most of them by substitution. The cycle shrank to 12 modules, and ended once `CheckpointInputs` took a `FileView`. |

A `Ref` must reach the running session, which in turn depends on `Ref`. That edge is now a protocol, `ResultSource`, in terms of columns
and indices. `ResultColumn.parent` became a column and an index for the same reason.

## What was not done

- No module moved into a subpackage. Stored values name `recell.client.refs` and `recell.client.file`, and import-linter can order flat modules.
- `Submitter` still tests for a task context instead of having one scope type each for a cell, a task and a script.
- In `notebook/`, 19 modules and subpackages import each other when a subpackage counts as one node. They are one layer, so the contract only
  separates them from the programs above and from the controller and the records below.

The split adds an attribute lookup to some calls. That was not measured.

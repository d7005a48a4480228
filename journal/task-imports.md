# Imports after a task has changed a variable

## Problem

The client imports the local modules that a task's import statements name, and ships snapshots of them. If the task first changes an environment
variable, a snapshot can hold what the module computed from the old value. Two mechanisms imitated plain Python:

- **The late import.** If the task's own code assigns to `os.environ`, the client leaves a module that may read it to the task. There is then one copy.
- **The repeated import.** In every other case, such as `load_dotenv()` in the task, the task executed the module a second time, beside the snapshot.

The second had five known wrong answers. It lost a cell's changes to the module, replaced enums that arguments held, missed subprocesses and indirect
imports, and kept a result after the module had started to read the variable. Two attempts to fix those were undone.

## Options

| Option | Outcome |
| --- | --- |
| Fail after any changed variable and any local import, and delete both mechanisms | Rejected by reasoning. It would fail a task that sets a GDAL option and imports an unrelated helper, and a sweep over a model that is configured by variables. Both are right today. |
| Keep the late import, and fail where an import would have been repeated | Chosen. |

The client already recorded which variables an import used. That record now covers indirectly loaded modules, and an import that ran a program counts
as using all variables. It travels as entries of the task's view. A task that imports a module after changing a variable observes that the entry is
absent, so its result stops matching once an edit of the module adds the read. No fingerprint changes, and other tasks observe nothing.

Only a module that the task itself rewrote or selected is still loaded from its file, without the importer that mixed in snapshots.

## What it costs

A task that calls `load_dotenv()` and then imports a helper that reads one of its variables used to work in simple cases, and now fails with the remedy.
So does one whose helper merely runs `uname` at import.

## Wrong guess

That the two mechanisms were independent. Once a task had returned an enum, an import hook hid that module's source from the search for late imports,
and the repeated import had silently covered for it.

## What remains

A class from a late import reaches the client as a copy, which is replaced when the client imports the module. The members of an enum cannot be
replaced, so [the copy becomes the module's enum](bugs/late-import-returns-other-class.md).

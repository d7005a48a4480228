# Differential fuzzing of notebook edits

## Problem

Tests written from a list of known failures check one mechanism at a time. Stale answers come from combinations:
a restored cell between two executed ones, an alias made three cells earlier, a class that was redefined.

## Design

`python -m tests.fuzzing.campaign FIRST_SEED SEED_COUNT` builds notebooks from about 80 statement templates, and applies
20 edits to each: cells, input files, a local module and environment variables. After each edit, every output, variable and
written file is compared with plain `exec`.

- **Typed variable names** keep every generated program valid. Free-form programs were not tried; most would stop at
  their first error.
- **The reference is plain Python**, not recell with an empty store, which would share recell's own mistakes.
- **An execution is needless** if the reference saw that cell before with equal code, reachable variables, aliases and
  outside state. That is approximate: it errs in both directions for classes, and treats `data/` as one input.
- Reference runs are forked from a server that has imported pandas. An edit costs about 1.5 s of CPU.

## Campaigns

| Seeds | Edits | Wrong answers | Needless, of executed cells |
| --- | --- | --- | --- |
| 1000–1199 | 3,949 | 4, all of one kind | 39 of 3,464 |
| 2000–2499 | 10,000 | 0 | 151 of 9,291 |
| 5000 to about 5370, stopped | about 7,000 | 1 | not totalled |
| 6000–6499, commit 31be89b | 10,000 | 0 | 123 of 8,768 (1.4%) |

- The first kind: a cell set a class attribute, a later cell redefined the class, and the old instances came back with the
  old attribute. A cell that mutates a class now saves its instances again.
- The second (seed 5299) needed the same two cells restored between two executed ones. The instance was saved correctly,
  but resolved to the class that was still live from the earlier cell. Such a class is now marked outdated, and the next
  instance that loads refreshes it.

A clean 10,000 edits did not mean that no defect was left: the next campaign found one. Both kinds involve mutable
class state, which is the part of the engine to trust least. In the first campaign, redefined classes and numpy's print
options explained most needless executions. The generator has no xarray, Dask, plots or failing cells.

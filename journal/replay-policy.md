# Restoring a cell by proof or by replay

## Problem

The first release modelled a Python process. It repeated statements that looked like configuration, wrote library data back, and
predicted writes to frames and `resize` from source text. Three reviews each found new wrong answers, and twelve short notebooks
with ordinary libraries found more. One repeated "setup statement" overwrote a result file with older data. An EOF model was
refitted and mixed with the scores of the first fit. A DuckDB query did not depend on the frame that it named.

Executing code is the only complete model of it, and most cells take milliseconds. The question was how much to execute.

## The two policies

- **Lineages** (3fc591f, kept). A cheap cell that used a library outside the core may have changed it. It is replayed when an
  executing cell uses that library. `notebook/replay/decision.py` decides this from records alone.
- **Every cheap cell** (2416145, removed in 5bfe0bd). Once any cell executes, all cheap cells do.

The second was built on top of the first, in 7 lines. It still needs replays for expensive cells, so it could drop only the
`use of` chains and their planning, an estimated 100 lines.

**Real notebooks.** Eleven of the Python Data Science Handbook (d662314), 257 cells, with `benchmarks.existing_notebooks`. Each
got three edits of two random cells, and text and PNG outputs were compared with nbclient. The three versions ran at the same
time, once each, at a load of 30 to 45 on 32 cores.

| | Release (9b181f8) | Lineages | Every cheap cell |
| --- | --- | --- | --- |
| Wrong outputs | 0 of 1,185 | 0 of 1,185 | 0 of 1,185 |
| All 33 edits | 86 s | 98 s | 137 s |
| Wait added per edit, median of the notebooks (maximum) | | 0.07 s (2.0 s) | 1.39 s (3.6 s) |
| Unedited cells executed; replayed | 2; 0 | 61; 37 | 675; 0 |
| All first runs | 55 s | 57 s | 56 s |

The release also differed five times in one unseeded cell on which the two nbclient runs happened to agree. That is not counted.
Only the three scikit-learn notebooks had replays.

**Heatwave example,** 4,000 files, two workers, the threshold edit. Seven alternating runs each at a load of 50 to 63, as median
(range). All versions printed the same results.

| | Wait, s | Client CPU time, s | Of cells 1 to 8, executed |
| --- | --- | --- | --- |
| Before the redesign (f9be88f) | 5.22 (4.63-5.84) | 4.44 (3.77-4.55) | 0 |
| The redesign alone (3fc591f) | 5.18 (4.58-6.61) | 4.36 (3.88-4.53) | 0 |
| Lineages (5bfe0bd) | 5.14 (4.55-6.59) | 4.45 (3.88-4.68) | 0 |
| Every cheap cell (2416145) | 5.08 (4.60-8.33) | 4.54 (3.95-5.29) | 6 |

On an otherwise idle machine, `benchmarks.edit_overhead --files 4000 --edits 5` gave medians of 2.17, 2.25 and 2.09 s before the
redesign, and 2.19, 2.45 and 2.56 s after it. The fastest edits were 2.04 and 1.98 s, and the host's CPU time differed by 1%. The
plain script beside the edits was also slower in the last two runs (1.58 and 1.64 s against 1.52 s), so noise is likely, but these
runs do not exclude a loss of 10%.

Lineages won. They cost the main job nothing measurable and run none of its first eight cells, and they add a twentieth of the other
policy's wait to a typical notebook.

**Lines.** The expectation was that 3,000 lines would go. The commit deleted 1,843 and added 2,286 in `src`. Rebasing, shared
indexes, xarray's caches and the data of local modules stayed, because without them expensive cells rerun: a cached loader in
`utils.py` would have had its expensive caller replayed after every edit.

## Decisions inside it

| Question | Rejected | Built |
| --- | --- | --- |
| A cell's cost | Wall time: on a busy machine a cheap cell became expensive, and lost its safe treatment | Wall time without imports, loads, replays and the wait for a CPU |
| Identity of a seen change | The cell's identity: editing a threshold beside `logging.basicConfig()` would rerun every cell | A digest of the net change. It is never written back. |
| Identity of a possible change | | Random per execution. A cell that raises runs every time, and then reran six later cells of an unchanged notebook, so it gets a digest of its inputs. |
| Which doubts to replay | Every library that the cell can reach. xarray reaches its plugins, so any xarray cell replayed an earlier use of xclim. | Those reached without passing through the core |
| Undoing a library's state | Writing it back | `recell run` replaces its process, from a thread without the seccomp filter. Jupyter marks the affected cells as not reusable. |
| Earlier versions of input files | An overlay of saved files: inputs are not saved | The cell executes instead |
| Native lookups of variables | Loading and depending on every variable | A key with the name's hash, whose `__eq__` reports the read. Only cells that use a library outside the core get these keys. |
| Copy-on-write of frames | Replaying the frame's history, which is often an expensive `read_csv` | Each block's references are linked like a shared index, and an unloaded holder gets a stand-in. All frame cases pass with no replay. |
| `ndarray.resize` | A pattern in the source | recell holds no reference to an array while a cell uses it, and copies groups of up to 64 MB out of their buffer |
| A cheap random fit | Replaying it: the library would get the state of another fit | If the watch sees all of its library, it is not replayed once its variables are loaded |

## Side effects when a run goes back

[going-back.md](going-back.md) later replaced the second rule below.

A new process executed the cells that run every time again, which doubled their appends. `replay/completed_work.py` has two rules.

- The new process restores every cell that the old one completed. Passing on only the volatile ones is not enough: a cell that
  read the log before the append would execute again, and see it.
- The appends of a cell that must execute again are undone. Dropping the second append instead would keep the values of a discarded
  execution. Another process may have appended while the cell ran, so the bytes are moved and not deleted.

The first list of reasons that leave nothing in a process missed SQLite, whose journal file adds a reason, and a row was inserted twice.

## Doubts about the core

[unwatched-state.md](unwatched-state.md) generalizes this section.

Treating the core like any other library would put nearly every cheap cell into a lineage, which approaches the losing policy.
Each remaining case is therefore observed where it happens.

| Case | Observed by |
| --- | --- |
| A function's defaults or code | The interpreter's audit events, and a copy taken at the first one |
| `sys.modules`, rows of tables | A copy taken when the cell's code loads an attribute of that name. Imports are subtracted. |
| Memory that pyarrow borrows | Overlapping addresses. The value is replayed but keeps its content as its identity. |
| A plugin | A wrapper around the three functions that select one. Replaying every reachable plugin was rejected above. |
| A random fit | It joins the lineage, so editing it reruns later cheap users. |

Colormap rows were still missed at first, because the list of caches exempts them. Copying all unwatched lists fixed that, but
included `sys.path` and `warnings.filters`, which are settings and are now left out.

With xESMF 0.9.2 and scikit-learn 1.9.1 from conda-forge, a conservative regridder, a random forest, gradient boosting and a grid
search, each in an expensive cell, stayed restored through two edits below them. The last output equalled plain Python's.

## Wrong guesses

- That the watch already covered what setup statements had. Of 19 ways to configure the shell or the standard library, nine were
  missed at first: among them `%matplotlib agg`, `sys.argv`, `tempfile.tempdir` and `copyreg.pickle`. Seven now have probes or lineages.
  `sys.modules` and a core function's defaults are covered above. A function assigned to a local module was missed too.
- That `%matplotlib inline` changes nothing, because the first figure loads the backend anyway. If that figure is inside a style
  context, the context turns interactive mode off again and no figure appears. The handbook showed two such wrong outputs.
- That the variables of a cell suffice to verify its replay. A generator has no content, so printed text is compared as well.

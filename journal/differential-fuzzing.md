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
options explained most needless executions. Until then the generator had no xarray, Dask, plots or failing cells.

## A wider generator

Odd seeds now add xarray, Dask, plots, threads, failing statements and an installed library with mutable state. Every fifth
seed runs in the Jupyter kernel and repeats cells out of order. Every fifth edit moves to a colleague's copy.

On source that had just passed 10,000 edits, 6 of the first 15 odd seeds gave a wrong answer within one edit: library state
set by a call, and lists shared through xarray's `attrs`. Wider statements found more in one minute than more seeds had.

| Seeds | Edits | Wrong answers | Needless, of executed cells |
| --- | --- | --- | --- |
| 7000–7029 | 120 | 6 | 7 of 122 |
| 7100–7159 | 436 | 8 | 21 of 440 |
| 7500–7599, after the fixes | 1,200 | 0 | 86 of 1,488 |
| 7600–7709 | 1,320 | 0 | 107 of 1,511 |
| 9000–9499, commit a18fad8 | 10,000 | 0 | 736 of 11,965 (6.2%) |

- Odd seeds account for 665 of the 736. In 328, the reason is a changed library option, of which the reference models only a few.
- Seed 9414 first stopped in the fuzzer itself: on Python 3.11.7, `ast.literal_eval` raised `SystemError` in one of its threads.
  The fuzzer now parses JSON, and that seed's 20 edits were run separately.
- No generated value exceeded 4 MiB before the last campaign, so a wrong answer in background saves was found by reading the
  code, not by fuzzing. The `b` arrays now take that path.

## After rebasing cells that mutate

The generator now also has Dask calls that mutate, library caches, cftime axes and arrays taken from frames.

| Seeds | Edits | Wrong answers | Needless, of executed cells |
| --- | --- | --- | --- |
| 12000 to about 12215, stopped | Not totalled | 3, of one kind | Not totalled |
| 13000–13499, commit c39c261 | 9,931 | 1 | 653 of 11,586 |
| 15000–15499, commit bbd10ff | 9,980 | 0 | 607 of 11,610 (5.2%) |

- The first kind: rebasing a cell that set a class attribute saved an instance again with the live class, which lacked it.
  Groups that hold a notebook class are no longer rebased.
- The second: the Jupyter kernel merged equal classes of two different cells.
- Four other seeds of the second campaign stopped because IPython printed that its shared history database was locked. Seed 15024
  stopped on extra output, probably the same message. Each notebook now has its own history, and all five passed their 20 edits.

## After the work on refused replays

Two campaigns with `--opaque` followed [that work](refused-replays.md). Each machine had 8 cores and its own cluster, and took new seeds until it was
stopped. With a fixed share of seeds, the machines of an earlier campaign had finished after 3 to 8 minutes.

| | d3dee00 | ba8d53a |
| --- | --- | --- |
| Machines; seconds | 21; 291 | 13; 333 |
| Seeds started | 864 of 60000–61004 | 589 of 70000–70699 |
| Edits checked | 14,368 | 10,141 |
| Notebooks that finished; their edits | 611; 12,220 | 443; 8,860 |
| Of those notebooks, in Jupyter | 59 | 48 |
| Needless, of their executed cells | 322 of 15,881 | 198 of 11,474 |
| Wrong answers | 0 | 0 |
| Notebooks that ended with an error | 1 | 3 |

Every error was reproduced on one machine, with `python -m tests.fuzzing.campaign SEED 1 --edits EDIT --opaque`.

| Seed, edit | Error | State |
| --- | --- | --- |
| 60277, 8 | `recell run` crashed with a `KeyError` while it rebased a cell that had read only a part of a variable. | Fixed in ad8db85. The seed passes at ba8d53a. |
| 70263, 17 | `recell run` executed a cell four times and then failed: it "cannot be replayed, because sqlite3 may have changed since it ran". The cell writes a Dask array to a temporary NetCDF file and opens a connection. | [Fixed](bugs/run-went-back-until-it-failed.md). The seed passes 17 edits. |
| 70129, 10 | Jupyter refused a replay that "gives other values each time". The cell calls `apply_ufunc` with a lambda on a Dask array. | Open; see below. |
| 70139, 5 | The same refusal, for a cell that sets a plot's title and assigns a file handle to another name. | [Fixed](bugs/loaded-figure-had-another-digest.md). The seed passes 6 edits. |

Stopping at a fixed time favours quick notebooks: Jupyter has a fifth of the seeds, but a tenth of the finished notebooks. No unfinished one had been
silent for more than 23 s. The inputs were few and on a local disk, and each cluster had 3 store nodes, so neither campaign used a speculative edit or a proxy queue.

In seed 70129, the cell also calls `DataFrame.query`, which reads every variable, and the Dask arrays end up in one group with a connection. The replay's graphs
differ from the saved ones, which is accepted only if the group can be loaded instead. `tests/known_bugs/scripts/notebook/kernel_refuses_replay_of_grouped_graph.py` shows that refusal.
No fix was built. Keeping the replayed graph would give it other keys than the saved values that derive from it, and putting the saved graph into the replayed
array would cut its links to the group's other arrays.

## Indirect inputs

`--indirect` adds a symbolic link that edits retarget, `recell.File`, shell programs, caught errors, memory maps, threads, process state, computed names and
Dask graphs with equal layer names. Without the option, each seed has the same program as before. It has no bundles, URLs, permissions, magics or widgets.

Each notebook had 10 edits, and ran to its end or its first failure. The machine was under other load.

| Seeds | Options | Source | Edits passed | Wrong answers | Other failures | Needless, of executed cells |
| --- | --- | --- | --- | --- | --- | --- |
| 81000–81035 | `--opaque` | a2c9fde | 360 | 0 | 0 | 9 of 480 |
| 82000–82035 | `--indirect` | a3c7741, with the changes of 3d0a8e5 | 360 | 0 | 0 | 64 of 404 |
| 83000–83011 | `--opaque --indirect` | 0534bf9, with the same changes | 120 | 0 | 0 | 24 of 238 |
| 84000–84014 | `--opaque --indirect` | 466e072 | 148 | 1 | 0 | 6 of 200 |
| 85000–85019 | `--indirect` | 519e3ed | 200 | 0 | 0 | 34 of 218 |

The wrong answer, at seed 84003, was [a local module taken from `sys.modules`](bugs/local-module-from-module-table-was-no-input.md). After the fix, the failing
edit passes. These campaigns are about a tenth of the size of earlier ones. The needless executions under `--indirect` were not examined, and the reference
does not model most of the new state.

## Bundles, URLs, magics and widgets

`--external` adds reads from a local HTTP server whose edits change bodies or send 503 or 404, `!`, `%env` and `%%bash` with environment
variables, and sliders with observers, links and, in Jupyter, messages from the front end. `--partner-cluster CLUSTER_FILE` moves the notebook to the
other cluster every three edits, with a random choice of `--with-inputs`, `--thin` and `--attach`. The partner makes two edits with only the bundle's
data, and a third with all inputs. Without these options, 205 seeds that were compared have the same programs and edits as before.

No seed was stopped: each ran to its end or its first failure. The machine was under other load.

| Seeds | Options | Edits each | Source | Edits passed | Wrong answers | Other failures |
| --- | --- | --- | --- | --- | --- | --- |
| 100000–100019 | `--opaque --indirect` | 10 | 094f6fc | 200 | 0 | 0 |
| 101000–101019 | None | 10 | 094f6fc | 191 | 0 | 1 |
| 102000–102014 | `--external` | 8 | 094f6fc | 106 | 2, of one kind | 0 |
| 103000–103014 | `--indirect --partner-cluster` | 9 | 094f6fc | 135, with 45 bundles | 0 | 0 |
| 104000–104014 | `--external` | 8 | 30f14f6, with the changes of 631a655 | 120 | 0 | 0 |
| 105000–105014 | `--external --partner-cluster` | 6 | The same | 78, with 28 bundles | 0 | 4 differences from the reference |
| 106000–106007 | `--opaque --partner-cluster` | 6 | The same | 48, with 16 bundles | 0 | 0 |

- Seeds 102001 and 102011 restored a cell with [an indirect expansion](bugs/indirect-expansion-was-no-input.md). After the fix, both pass their 8 edits.
- Seed 101009 ended at its second edit with [a refused replay](bugs/kernel-refuses-replay-of-tasks-after-write.md), which is open.
- Seeds 105003, 105006, 105012 and 105014 differed when the server sent a partner an error status. That was
  [a bug](bugs/import-took-server-error-for-absent-url.md). After the fix, the four pass their 6 edits with the same generator.
- In 25 of the passed edits, a partner without inputs got an error that names one. Only the outputs before that cell were compared. Such a
  partner uses no kernel, and its xarray variables are not compared. The author always reads every input, so unused ones are not covered.
- The reference does not model volatile reads or widgets, so the counts of needless executions under `--external` mean little.

At 7d8ccff6, 12 seeds from each of 110000 (`--external --partner-cluster`), 111000 (no option), 112000 (`--opaque --indirect`), 113000 (`--external`) and
114000 (`--opaque --indirect --partner-cluster`) passed all 360 edits, with 48 bundles.

At 38ff71e7, 15 seeds from 115000 on were selected because a partner gets a 404 for a URL that a cell reads, and 14 passed their 6 edits. In seed 115167, `ls data`
failed at a partner without inputs. That is the documented behaviour, but the reference did not recognize the error of `%%bash`. It now does, and the seed passes.

## Release 0.3.0

At 2cb96c1, six new seeds from each of 120000, 121000, 122000, 123000 and 124000 ran to their end, with six edits each and one mode for each range.
None failed. In the two modes with a partner, 12 runs ended in accepted refusals.

An independent review found that the partner's reference accepts too much in two cases. An unrelated expected error in a cell that read an assumed URL
counts as a refusal. After a refusal, only the earlier outputs are compared, so a saved fallback could go unnoticed.

# Wrong entries of earlier releases were still served

**Found by** the independent test of the operator's tools.

**How it showed.** A result that 0.1.0's audit tracer saved without its input stayed stale after the upgrade. The same holds for every
wrong entry that another bug in this directory left in a store or bundle.

**Cause.** Nothing in an entry tells whether its observations were complete.

**Fix.** The fingerprint versions of tasks and cells change, so no earlier entry matches. Dask summaries hash the task version, and imported
entries have the same fingerprints as local ones. Cell records carry the version, so a checkpoint that continues an old one is still
recognized. `show`, `diff`, `export`, `import`, `load_checkpoint`, `--from-cell` and `%recell restore` say that it predates the fixes.

**Tests.** `tests/compatibility/test_earlier_formats.py`.

**Cost.** Every cell and task executes once more after the upgrade, unless `--from-cell` continues the old checkpoint.

## Again for 0.3.0

0.3.0 did not observe the date, standard input, Dask's `pool`, or a `globals()` lookup after a long loop. The first plan kept its results, and told users to invalidate such cells.

**Evidence.** 0.3.0 ran a notebook of seven cells, and this release ran it again on that store with other text piped in. It restored all seven, and printed the old text. The record of the cell with
`date.today()` has a read of `datetime`, the variable `TZ` and the Python version, as would one with `date(2000, 1, 1)`. A task that calls `np.datetime64` on a file's content has that file and numpy as inputs,
whether the file says `today` or `2000-01-01`. An entry has no time of its own either.

| Option | Outcome |
| --- | --- |
| Keep the entries, with advice in the changelog | Wrong answers by default. |
| Reject only work whose code names a clock, `stdin`, `pool` or `globals` | Not built. It proves nothing: the name can come from an argument, a file or a library, as in that task. What remains provably safe uses no library and no input, and is cheap. |
| Change only the cells' version | The cell executes, and reuses its stale task. |
| Give a replay under `--from-cell` the old task fingerprints | Not built. The encoding of a function has changed too, so the old one would have to stay in the code. |
| Change both versions | Chosen. |

Checkpoints open as before, and the saved Dask blocks of their arrays are found through the checkpoint, not by fingerprint. Saved digests of input files stay valid. A replay under `--from-cell`
executes its tasks again and compares their results, as for 0.2.0.
With real bundles of 0.3.0 and no inputs, `--from-cell` worked for a lazy array and a persisted dataframe. It failed for a lazy `read_csv` dataframe, naming the file, where 0.3.0 had reused the tasks.

## Partners who cannot recompute

An independent test took up that failure. At a partner without the inputs, "execute once more" means that the bundle no longer runs.
The guess above that the encoding of functions had changed was wrong: only the versions in the hash differ, so the old fingerprint costs one more hash.

| Option | Outcome |
| --- | --- |
| Use all entries of such an import | Not built. A cell that prints today's date would stay stale although it can execute. |
| Publish the old entries under the new fingerprints | Not built. Library versions were in the old fingerprint and are observations now, so a copied entry would depend on none. |
| After a miss, use an old entry that holds only through an assumed input, or whose argument the store lacks | Chosen. |

The rule is applied at each lookup, so the work executes once its inputs arrive. With real bundles of 0.3.0 and no inputs, three notebooks (a lazy `read_csv` dataframe,
two chained maps, a lazy netCDF dataset) gave 0.3.0's outputs unedited and after two edits, with and without `--from-cell`. In the first run, 3 of 5, 4 of 6 and 4 of 6 cells executed,
against 2 under 0.3.0. Under an import with assumed inputs, each miss costs one more lookup; I did not time it.

The old fingerprint of a Dask task also covers its encoded `Program`. Transient values added a field to that, and the lazy dataframe failed again, although its plan was unchanged.
Only a program with transient outputs has the field now. `BlockDigest` keeps its serialized name for the same reason.

## Plans of 0.3.0

That fixture is too small for the planner to have a choice. With 54 MB of netCDF and a rolling mean, the partner's edit failed with and without `--from-cell`:
the planner now saves variables and keeps transient values, so its tasks are not those of the bundle.

| Option | Outcome |
| --- | --- |
| Rely on the checkpoint's saved blocks | Failed in that case. |
| Keep a copy of the old planner | Not built: about 430 lines, most of them equal to the present ones. |
| Mark nodes `is_legacy`, and skip the new rules for them | Chosen: about ten conditions. |

The mark applies once the notebook has a cell of an earlier release under an import with assumed inputs. Such a partner's later cells get no variable boundaries, as under 0.3.0.
A new planning rule must skip those nodes too. `test_legacy_plans.py` has a rolling mean, a cumulative sum, a rechunk, a grouped anomaly, a point selection and two block functions.

It also found a gap in the rule for old entries. A block function whose input is only a digest reads the file again, but does not record that read, so its entry used no assumed input.
Such a call now takes its old entry if the call that made the digest did.

# Review of restoring by proof or by replay

Restoring a cell now rests on a generic check and on replay, so it should be right for libraries that nobody has studied.
A model that did not write the code tested that with a survey of libraries and with the fuzzer, and then changed the rules once.

## The survey

`python -m tests.survey` runs 74 notebooks. They use 52 libraries that the source does not name, and 9 modules of the core;
9 notebooks pass the objects to or from tasks. Each runs three times in new processes: as written, with its last cell edited,
and with an early constant edited. Text, figures and written files are compared with plain IPython.

47 notebooks have a cell that is model-labelled as pure: its whole effect could be saved. "Needless" means that such a cell,
made expensive, ran again after the edit of the last cell. That is stricter than the documented rule.

| Expensive cells | Wrong, before | after | Crashes, before | after | Needless, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| None | 6 | 3 | 1 | 1 refusal | | |
| The pure ones | 6 | 3 | 1 | 1 refusal | 33 | 31 |
| All | 7 | 3 | 1 | 1 refusal | 33 | 31 |

Each count is one run. The load average on 32 cores was up to 50 before and up to 350 after, so some cells that were meant to be
cheap may have been expensive. The second run also has other changes to replay that landed meanwhile. Two notebooks were
corrected before counting: one failed in plain IPython too, and one kept a stream that the reference replaces for each cell.

| Kind | Seen with | Rule now |
| --- | --- | --- |
| Wrong, even with cheap cells: native code holds a notebook's array or list, which is restored as a separate copy | bitarray, DuckDB, NLopt | An object with more references than the Python heap explains joins the group of the cell's unsaved library objects. |
| Wrong: native code that leaves no extension module in `sys.modules` | OpenCV | A package that holds built-in functions of its own cannot be inspected. |
| Wrong: a library's `decimal.Context` is not watched | A made-up library | Mutable extension types that pickle their fields are watched by digest. |
| A worker's segmentation fault: saving by attributes sent a pointer | Rtree | A repair that reaches an object with a finalizer is no repair. The task is refused with the attribute's name. |
| The run restarts after every edit, because a deterministic change has a different digest in each process | unyt, quantities, Optuna | An object's path no longer depends on the order of imports, and an undescribed setting has no digest. |
| A search repeats because of a thread-local attribute | Optuna | The calling thread's attributes are saved. |
| Standard input or the builtins count as a library's state | petl, asteval | They are not watched. |

The three wrong answers that remain are documented, and they occur with cheap cells too: a write to a numpy array that pyarrow
borrows, a write to a row of a colormap, and a task that does not see a library's setting (pendulum's locale).

The needless replays hardly fell, because most follow from the rule. An expensive cell is replayed if it read an object with
native state (LightGBM, igraph), called a library with native code (h3) or one that only depends on such a library (lmfit,
through dill), or filled a cache (Altair). Observing which packages' code ran would remove the third group. That was not tried.

### Finding what native code holds

| Option | Result |
| --- | --- |
| Group an unsaved object with every mutable variable of its cell | Not built. A five-hour cell that reads a frame would join the lineage of a connection that once queried it. |
| Search the heap whenever a reference is unexplained | 1 ms if the namespace explains all references. Otherwise 2 to 3.7 s of CPU time, in every such cell. |
| The same, but not again for an object that was found to be held | 0.9 s for later cells. An open figure still cost 2.3 s. |
| The same, but only when an object's unexplained count changes | Chosen. It was not timed separately. |

The first version took an 8 MB array for held. recell's own chunk nodes are structs with `gc=False`, which hide their
referents just as native code does.

## The fuzzer

`python -m tests.fuzzing.campaign FIRST_SEED SEED_COUNT --opaque` adds generators, file handles, connections, lossy pickles,
native state and hidden library state. It makes a quarter of the generated cells expensive.

The plan was 10,000 edits. 4,028 were counted, in 215 notebooks, on two sets of machines, after the fixes above. Three mistakes
used up the machine time: three store nodes were CPU-bound under 300 clients, remote workers could not read the notebooks' inputs,
and `nproc` obeyed `OMP_NUM_THREADS=1`, so each machine ran one notebook at a time. Notebooks that had not finished are not
counted, which favours the quick ones and the failures. "After" repeats only the failing seeds, up to their failing edit.

| Failure | Before | After | Cause |
| --- | --- | --- | --- |
| Wrong value | 2 | 0 | A replay left classes marked as outdated, so loading an instance undid `Box.scale = 8`. |
| `recell run` ends with an error | 1 | 0 | A failed replay escaped from the capture of a cell. |
| Jupyter refuses the replay of a deterministic cell | 3 | 0 | In two, the other holders of a mutated class or attribute were missing from the replay's values. The third was not diagnosed. |
| Jupyter refuses a replay in mid-cell, if the cell wrote files | 4 | 4 | Staging areas do not nest. |
| Jupyter refuses a replay whose values differ | 6 | 6 | The name of a temporary directory in 4; a Dask array from `apply_ufunc` with a lambda in 2. |
| `load_checkpoint` refuses a variable | 1 | 1 | A library also holds it. That is the documented behaviour. |
| The fuzzer's own error | 2 | 0 | A cell had no status line. |

Of 4,858 executed cells, 66 had run before with equal inputs. Replays are not part of that count.

### The full campaign

At 6edba0e, 600 new seeds ran on 30 machines. 567 notebooks finished their 11,340 edits with no wrong answer, and 360 of their 16,293
executed cells had run before with equal inputs. Nine were still running when the machines were stopped. The other 24 ended with an error:

| Error | Notebooks |
| --- | --- |
| Jupyter refuses a replay in mid-cell, because the cell wrote files | 11 |
| Jupyter refuses a replay that gives other values or library changes | 11 |
| `load_checkpoint` refuses a variable that a library also holds | 2 |

So 22 of the 120 notebooks that used the kernel met a refusal within 20 edits. [Later work](refused-replays.md) removed those refusals.

# Restoring process state

The setup statements described here were replaced by replays: see [replay-policy.md](replay-policy.md).

## Problem

A restored cell may have changed state outside its variables. Executing such a cell again is right, but the first cell of most
notebooks is one, and making every cell depend on all such state turns `pd.set_option(...)` into a full rerun.

## Decisions

These were driven by failing cases, not by timings.

- **State that can be read back** is saved as its difference from the value at import, so importing a library changes no setting.
- **Other state** is restored by repeating the one top-level statement with saved arguments. Recognition by function name is a
  heuristic; what it misses is observed instead (library-state.md). Treating every discarded library call as setup would repeat `np.save`.
- **Global generators** are saved only once seeded. An unseeded state differs in every run and would chain all cells that draw.
- **Display options** first counted for every cell that used the library. That caused 8 of the 13 needless executions in 160 fuzzer
  edits. Their use is now observed; in the next 480 edits, 1 of 7 involved them, a cell that sets one.
- **Ignored warnings** were process-wide setup until a review showed that adding one filter reran the whole notebook.
- **numpy's error modes** had the same fault, which the fuzzer showed. Cells now depend on the modes other than "ignore".
- **A `TemporaryDirectory`** was unserializable, which chained its users. Saving its path alone is wrong, because a file from a
  deleted cell would still be there. A restore locks the path and empties it.
- **Threads** made only their starting cell volatile, and only with a notebook function as target. The cell that waited for the
  thread was then restored, so nothing waited. Every cell that overlaps with a thread that can reach a variable now executes.
- **Environment variables** were saved by value, which put the result of `load_dotenv()` in the shared store. A value that looks
  secret is now a digest, and its cell runs every time.
- **Local modules** are compiled from source, because the bytecode cache misses an edit of equal size within one second.
- **Unserializable values** get a random digest. A digest derived from the cell's key would claim that two executions gave equal values.

## One table of options

Cells, task adoption, the check after a task and the native settings each had a table of options, and they disagreed: tasks got
neither the `decimal` context nor `dask.config`. In one fuzzer campaign, 300 of 736 needless executions came from options, 130 of them
from xarray's, on all of which every xarray cell depended.

- Each option is now its own setting, and work depends on the groups that it read. For xarray a group is one key, and for Dask one section.
- `rcParams` stay one group. matplotlib caches text layouts that it derived from single keys, so a later cell can depend on a key without
  reading it. xarray's `netcdf_engine_order` is cached in the same way. pandas reads its other options too often to observe.
- Assigning the present value leaves no trace, so a cell that set an option used to depend on the whole group. Assignments are now
  observed where reads are. `np.seterr` returns the old modes, so it remains a read.
- Saving `dask.config` by value would have stored credentials. A value that looks secret makes its cell run every time.
- Tasks adopted only the filters for `RuntimeWarning`, and no option that held notebook code; a review got wrong results from both.
  Categories are now matched by name, so a task imports nothing for a filter.

## Warning filters that imports add

A task's fingerprint has the "error" filters and those that take precedence over them. numpy adds "ignore" filters when it is imported, and a
rerun defers that import, so an unrelated edit reran every task. Not sending these filters would make a task raise a warning that its
library suppresses. They are now sent but left out of the fingerprint. The price is that moving an import across the cell that
sets the filter reruns no task.

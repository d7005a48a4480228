# Restoring process state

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

# Writes to restored pandas objects

The prediction described here was replaced by linked block references: see [replay-policy.md](replay-policy.md).

## Problem

pandas writes in place unless another live frame or series references the block. An array from `.values` is no such reference, so whether
a write reaches it depends on the block layout and on other variables. Neither is saved, and the
[third review](third-stale-answer-review.md) found results that differed from a fresh run.

## Options

| Option | Outcome |
| --- | --- |
| Save references and layout | Not built: `column = df.b` changes the outcome without changing `df`, so all relatives of a frame would form one group. |
| Treat a frame that shares memory with an array as unsaved | Not built: every reader after `X = df.values` would execute earlier cells. |
| Detect the write afterwards and run the cell again | Not built: its side effects would happen twice, and Jupyter has shown its output by then. |
| Predict the write from the source, and first execute the frame's cells on each other's objects | Chosen. The records already name what each cell read. |

The writing cell also depends on the sources of those cells, because adding `column = df.b` changes no digest that it reads.
The tests are `tests/reruns/cases/frames.toml`. The cost per cell was not measured.

## Wrong guesses

- Equal digests looked like the right test of a rebuilt array. But `df.values` of a restored frame is a writable copy, and that of the rebuilt
  frame a read-only view. Such arrays are compared by their items, and the writing cell reads them, so that a change to them is saved.
- The predicted reads of a cell omit the target of `values += 1`, so the first version missed a write to a source array.

## Open

- The prediction misses a write inside a module's function, and an array that is only inside a container.
- A nondeterministic or volatile cell, or one whose input file is gone, cannot be rebuilt. The write then acts on the restored objects.
- recell holds a variable that a cell has read until the cell ends, so pandas still counts it after `del` in that cell.
- The layout still decides which columns `1000 % df` upcasts.

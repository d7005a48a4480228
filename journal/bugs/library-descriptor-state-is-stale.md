# Data behind a library's own file descriptor was stale

**Found by** the review of the manual's limits.

**Trigger.** An expensive cell makes an unlisted library write to an unnamed file or a pipe, and is edited.

**Effect.** The reader was restored.

**Cause.** No path leads to that data, and only cheap users of a library depend on each other.

**Fix.** Such a write through `os` is a seen change of that library.

**Test.** `expensive_cell_writes_to_pipe_of_library` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** Those cells are replayed. One that also draws unseeded random numbers executes again, and an expensive user of the library
executes after an edit of the writer. Four tests in `test_replay.py` used such a write as their example of an unseen change, and showed
both costs. Three now move the descriptor's offset, with the same assertions. The fourth keeps the write, and expects the execution.

# Data behind a library's own file descriptor was stale

**Found by** the review of the manual's limits.

**Trigger.** An expensive cell makes an unlisted library write to an unnamed file or a pipe, and is edited.

**Effect.** The reader was restored.

**Cause.** No path leads to that data, and only cheap users of a library depend on each other.

**Fix.** Such a write through `os` is a seen change of that library.

**Test.** `expensive_cell_writes_to_pipe_of_library` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** Those cells are replayed.

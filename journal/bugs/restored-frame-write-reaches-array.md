# A write to a restored frame reached an array, where a fresh run copies first

**Found by** the review of the manual's limits.

**Trigger.** `before = frame.t.values`, a cell that displays `frame.t`, and an edited cell that writes to the frame.

**Effect.** `before` changed.

**Cause.** The displayed series, which `Out` keeps, makes pandas copy the block. Only variables counted as its holders.

**Fix.** A cell records the blocks that its result references, like the array caches that it filled. Loading such a
block adds a stand-in, and a write beside an alias depends on that mark.

**Test.** `displayed_rows_hold_block`, `display_of_column_is_removed` and `displayed_frame_adds_no_reference` in
`tests/reruns/cases/frames.toml`.

**Cost.** The mark stays after IPython drops the result from `Out`, which takes 1,000 results.

# A change to a cached native object of the core was missed

**Found by** the review of the manual's limits.

**Trigger.** A cell calls `get_font(...).set_size`, and is edited.

**Effect.** The cell that measured a glyph was restored.

**Cause.** Cache entries were compared only in the attributes that the cell assigns, and a font's state cannot be read.

**Fix.** A cell changes the library if it names a cached function that holds a native object, or a function of the same
module that calls it.

**Test.** `cached_native_object` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** Such a cell is replayed. An entry that is returned through more calls is not
seen. Putting every cheap user of the core in its lineage would cover that, but would replay earlier cells after every
edit.

# A write to a cache of a listed library counted only between cheap cells

**Found by** the review of the manual's limits.

**Trigger.** A cell of over 1 s writes to `plt.cm.jet._lut`, or the cell that reads it takes that long.

**Effect.** The reader got the unchanged colours.

**Cause.** A changed cache that user code names was only a suspicion, which expensive cells ignored.

**Fix.** It is a seen change at any duration.

**Test.** `expensive_cell_writes_to_cache` in `tests/reruns/cases/hidden_state.toml`, and
`write_to_cache_reaches_expensive_cell` in `internal_writes.toml`.

**Cost.** A cell that names a cache while the library fills it is replayed, and editing it reruns expensive users of
that library.

# Two indirect changes to native library state were missed

**Found by** the review of the manual's limits.

**Trigger.** An expensive cell changes the flags of a library's descriptor, or a cell changes a cached font through an alias
of `get_font`.

**Effect.** A reader is restored after that cell is edited.

**Cause.** Native state cannot be compared, so only cheap cells, and cells that name the cached function, count as changing
it.

**Failed attempts.** Counting every expensive use fixed the first case, but expensive cells then executed after unrelated
edits (`test_expensive_use_without_a_seen_change_is_neither_replayed_nor_invalidated`). Ignoring the names fixed the second,
but an edited plot then replayed all earlier plots (`use_of_cached_fonts_replays_no_earlier_plot`). Both were undone.

**Fix.** Both have a narrower trigger that is visible. An unlisted library's call of `os.set_blocking` is a change if the descriptor is still open when the
cell ends. Counting every call would replay each expensive cell whose library runs a program through pipes. The functions in the variables that a cell reads count as
named, also in partials and in containers of up to 1,000 items, four levels deep. Only a library's functions count: an independent test found that a notebook's own `get_font` in a dictionary replayed a plotting cell.

**Test.** `cached_native_object_through_alias`, `expensive_cell_changes_descriptor_of_library` and `flags_of_a_closed_descriptor_cause_no_replay` in
`tests/reruns/cases/hidden_state.toml`.

**Cost.** Such cells are replayed. Each cell walks the small containers that it read once more; not measured.

**What remains** is [a limit](../limits-of-observation.md#state-and-identity).

# Two indirect changes to native library state are missed

**Found by** the review of the manual's limits.

**Trigger.** An expensive cell changes the flags of a library's descriptor, or a cell changes a cached font through an alias
of `get_font`. These bugs are open.

**Effect.** A reader is restored after that cell is edited.

**Cause.** Native state cannot be compared, so only cheap cells, and cells that name the cached function, count as changing
it.

**Failed attempts.** Counting every expensive use fixed the first case, but expensive cells then executed after unrelated
edits (`test_expensive_use_without_a_seen_change_is_neither_replayed_nor_invalidated`). Ignoring the names fixed the second,
but an edited plot then replayed all earlier plots (`use_of_cached_fonts_replays_no_earlier_plot`). Both were undone.

**Test.** `tests/known_bugs/scripts/reruns/indirect_state_is_missed.py`, with `--descriptor-flags` or `--cache-entry`, which is expected to fail.

**Cost.** There is no fix yet. Both attempts cost reuse after ordinary edits.

# Restored figures no longer shared a matplotlib Path

**Found by** the review of the manual's limits.

**Trigger.** Two figures draw one outline, and an edited cell scales its vertices.

**Effect.** The other figure kept the old ones.

**Cause.** All paths were unaliased, because all figures share those of markers.

**Fix.** A writable path is aliased if a variable, a user's object, a `PathPatch` or a `PathCollection` holds it.

**Test.** `path_shared_by_variable_and_figure` in `tests/reruns/cases/hidden_state.toml`, and
`tests/reruns/cases/indirect_inputs.toml`.

**Cost.** Figures that share such a path are saved and loaded together; not measured.

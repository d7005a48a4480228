# File times that an installed library compared were no inputs

**Found by** the review of the manual's limits.

**Trigger.** A library selects the newest file with `os.path.getmtime`, and another file becomes the newest.

**Effect.** The cell was restored with the old selection.

**Cause.** Only user code's reads of a `stat` result were recorded.

**Fix.** An unaudited library's reads of the modification and change times count too, for tracked files that the work does
not write. Compiled code, audited packages and [the dependencies that they call](file-time-under-callback-was-stale.md) are still not observed: a `stat` call does not show which fields are used.

**Failed attempt.** Treating those reads exactly like the user's made a cell execute again after its library examined its own
lock file.

**Test.** `library_compares_modification_times` and the case after it in `tests/reruns/cases/metadata.toml`.

**Cost.** Such work executes again in a copy of the project whose files have other times.

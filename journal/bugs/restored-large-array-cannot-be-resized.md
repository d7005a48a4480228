# `resize` failed for a restored array of over 64 MB

**Found by** the review of the manual's limits.

**Trigger.** An edited cell resizes an 80 MB array of a restored cell.

**Effect.** numpy raised `ValueError`.

**Cause.** Such an array uses the fetched buffer, to avoid a copy.

**Fix.** It is copied before a cell that names `resize` uses it, if only its variable references it.

**Test.** `large_array_is_resized_after_a_read` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** One copy in such cells. A large array inside a container still raises the error, because copying every array
would double the peak memory of a load.

**Open case.** The array in a container: `tests/known_bugs/scripts/reruns/copied_value_behaves_differently.py --resize`, which is expected to fail.

**Attempts.** None is recorded for what remains open.

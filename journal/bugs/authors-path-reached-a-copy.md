# A copy used the author's path from a catalogue or from `encoding`

**Found by** the review of the documented limits.

**Trigger.** A task reads a literal path from a CSV file and also derives that path, or returns a dataset's `encoding`.

**Effect.** The copy checked the wrong one of two files, or read the author's file.

**Cause.** Only files with the suffixes of configurations were searched for literals. A result was searched for the notebook's directory only if an
argument had such a path.

**Fix.** Every text input whose own path was not derived is searched. A task that derived a path depends on the location if its result contains the
directory. A literal in a binary catalogue is still missed.

**Test.** `tests/reruns/regressions/copy_checks_wrong_file_for_literal_path.py` and `tests/reruns/cases/indirect_inputs.toml`.

**Cost.** Work that derives a path opens its other inputs once more. Not measured.

**Status of the open case.** `test_literal_in_a_catalogue_is_checked_beside_the_derived_path` is expected to fail. That is its binary case: only text
is searched. No attempt is recorded.

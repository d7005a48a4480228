# A partner could not edit the cell that imports astropy

**Found by** the independent test of import records, before their release.

**Trigger.** The author has an empty `~/.astropy/config`, or another hidden directory that a library tests for at import. The partner lacks it.

**Effect.** The edited cell failed with `AbsentInputError`, whose advice, `export --with-inputs`, cannot provide that directory.

**Cause.** Such probes had become relative to the home directory, so the partner's own probe now matched an assumed input.

**Fix.** A library's import does not miss a hidden home directory in which the author's run used no entry. It still misses a file.

**Not changed.** The directory stays an input of the library's users, so a colleague without it reruns them. Dropping it would be stale:
astropy looks in `~/.config/astropy` only if that directory is absent.

**Test.** `test_home_directory_of_a_library_is_missed_only_if_its_import_used_a_file` in `tests/bundle/test_assumed_inputs.py`.

# The author's README failed a partner's pattern of outputs

**Found by** the independent test of the fixes to bundles.

**Symptom.** After a threshold edit, `glob(f"*_{threshold}.*")` failed if the author had a README beside an input.

**Cause.** Since 33d7b62a, a pattern that ends with a wildcard matched unused entries of every suffix, whose names no bundle has.

**Fix.** It matches those with an input's suffix, other than directories beside the notebook, and those whose known prefix it spells.

**Test.** `test_unused_documents_do_not_fail_a_pattern_of_outputs`.

**Cost.** `years/*.*` missed the author's unused files of another suffix, until [a later fix](wider-pattern-missed-unused-directories.md).

# A wider pattern missed the directories beside the notebook

**Found by** the independent test of the fixes to bundles.

**Symptom.** At a partner, `[0-9]*/input.txt` selected only the year that the author had read, and `years/*.*` only the included files.

**Cause.** A pattern that ends with a wildcard [ignored](readme-failed-output-pattern.md) those directories, and suffixes that no input has.
A `__pycache__` also counted as a directory that the partner had added.

**Fix.** The directories count if the pattern selects an input's directory. Any entry counts if the pattern selects it for certain.

**Tests.** `test_wider_pattern_needs_the_unused_directories_beside_the_notebook`, `test_unchecked_listing_needs_the_unused_files`.

**Cost.** Such a pattern also fails if the author's only unused directory is `docs`, because the bundle lacks its name.
That includes a [narrower pattern](unrelated-directory-fails-narrower-pattern.md).

**Failed attempts.** Checking `*` in the notebook's directory failed a new cell that opened its own GeoTIFF, because GDAL lists that directory
and the author had a `requirements.txt`. Checking the suffixes of outputs failed a threshold edit that globs its own output, because
the author's earlier run had left one. Both were undone.

**Later.** [The rule for incomplete inputs](../incomplete-inputs.md) replaced these checks, and closed the remaining cases.

# An export paired a kernel's results with an older notebook, silently

**Found by** the independent test of bundles.

**How it showed.** The author edited a threshold in the browser and exported before saving. The partner's run printed the old
result.

**Cause.** The checkpoint has the file on disk, and the export never compared it with the executed sources.

**Fix.** The export names the variables that come from code which the file lacks. The partner's result is right for the file that
they get. Writing the executed source into the notebook was tried and removed: an edited cell has no position in the checkpoint,
and a refusal would hit every kernel with a deleted scratch cell. The same comparison now removes deleted source text and comments
from the bundle.

**Test.** `export_of_unsaved_notebook_has_other_source.py` and
`test_source_that_a_kernels_notebook_no_longer_shows_is_not_exported`.

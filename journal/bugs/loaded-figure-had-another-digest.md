# A replay on a loaded figure was refused

**Found by** the differential fuzzer, seed 70139 with `--edits 5 --opaque`.

**Trigger.** A cell changes an earlier figure and leaves an object that cannot be saved. A new kernel needs that object.

**Effect.** ReplayError: the cell "gives other values each time".

**Cause.** The replay continues from a loaded figure, which got another digest than the live one, for two reasons. Loading merges equal empty paths,
and the digest showed which of them shared an array. And a figure was saved with the observer that its backend registers, and so with a copy of the
window and its last renderer, which drawing the loaded figure does not update.

**Fix.** An empty path is saved with an array of its own. The backend's observer is not saved.

**Test.** `tests/fingerprint/test_loaded_figures.py`.

**Cost.** None found.

# A reused write did not follow a link that the work then replaced

**Found by** the seeded differential test of repeated runs, at seed 417.

**Trigger.** Work writes a path and then renames another file onto it. The user puts a symbolic link there, and runs it again.

**Effect.** The link was replaced, and its target kept its content. Plain Python overwrites the target first.

**Cause.** Only the final state of the path was saved.

**Fix.** That the path is no link becomes an input.

**Attempts and alternatives.** The same input for a temporary file that is gone at the end was rejected: it would add one check for each
Zarr chunk, only to overwrite the target of a link at a temporary name.

**Test.** The scenario "written file is replaced and becomes a link" in `tests/outputs/test_repeated_runs.py`.

**Cost.** One more check for each path that is written and then replaced; not measured.

# Edited, undone and repeated cells counted as up to date

**Found by** the independent test of Jupyter.

**Symptom.** `%recell outdated` said that every cell was up to date after an undone edit, a saved edit, a repeated `x += 1` or a rewritten file, and
`--cell N` gave old values. A notebook that starts with `%recell restore` was never up to date, and `%recell update` dropped its variables.

**Cause.** One walk served checkpoints and notices, and accepted any earlier execution. It ignored the saved source, listings, files that returned to
an earlier content, and `%recell restore`.

**Fix.** Notices have their own walk, of the kernel's present results. A cell is current only with its saved source, and if the files and listings
that it read are those that the cells above it leave. The walk and `%recell update` follow a restore.

**Test.** The tests of outdated cells, edits, files and restores in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** `--cell N` fails until edits of cells 1 to N are both saved and run.

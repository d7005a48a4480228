# A restored Zarr append could not be replayed

**Found by** the independent test of the fixes to bundles.

**Symptom.** In Jupyter, an edited cell that shared networkx with the appending cell failed with "zarr.json has changed since it ran".
So did `--from-cell`, if it needed an unsaved object of that cell.

**Cause.** The [change that restored such cells](zarr-append-ran-every-time.md) made the previous metadata an input. A replay took the cell's own
write for a change of that input.

**Fix.** That change was undone. Its successor leaves a cell volatile if it may need a replay.

**Test.** `tests/bundle/regressions/zarr_append_prevents_replay.py`, also with `--from-cell`.

**Cost.** Such a cell runs every time, so a partner needs its inputs.

# Changes by widgets, completion and history variables were missed

**Found by** the independent test of Jupyter.

**Symptom.** A moved slider, a bound method as its handler, a `cached_property` that Tab filled, a `functools` cache that a callback filled, and
`_.dropna(inplace=True)` changed values unnoticed. Readers were restored stale, or saved without their inputs for everyone.

**Cause.** Only variables that code looked up by name were hashed again, and caches that untraced code filled had no volatile reason.

**Fix.** After a comm message all loaded variables and local modules are hashed, after completion those that it names, and in a cell that reads a
history variable those that share its objects. Caches inherit the reason `ran between cells`. The `user_expressions` of a cell are evaluated after its
restoration.

**Test.** `tests/notebook/test_code_outside_cells.py`.

**Cost.** The first cell after a widget message hashes every loaded variable, and values that cannot be saved then count as changed.

# A configured figure format made the cell of the first figure run again

**Found by** the independent test of the clients.

**Symptom.** After `%config InlineBackend.figure_format = 'retina'`, every edit below the first figure replayed that figure's cell, however long it
took.

**Cause.** The first figure loads the inline backend, which registers the configured printers. Every printer but the default one counted as a change
to the interpreter.

**Fix.** The figure printers are left out of the shell's description if together they are exactly what its configuration selects. The configuration is
described itself. Any other set, as after `set_matplotlib_formats`, is described in full.

**Test.** `tests/notebook/test_first_figure.py`.

**Cost.** The digest of a cell that changes the format after the backend is loaded differs from that of 0.2.0, so such a cell can execute once after
an upgrade.

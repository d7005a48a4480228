# Setting a pandas option counted as a change to matplotlib

**Found by** the independent test of the clients.

**Symptom.** Any edit of a cell that imported pyplot and then set `pd.options.display.max_rows` executed the cells that plot.

**Cause.** The snapshot of matplotlib's default colour cycle follows `gc.get_referents`. For an instance, that returns the attributes until something
reads its `__dict__`, and the dictionary afterwards.

**Fix.** `_read_deeply` creates each instance's dictionary before it reads the referents. That covers the snapshots of caches and tables too.

**Test.** `test_edit_restores_the_cell_of_the_first_figure[option]` in `tests/notebook/test_first_figure.py`.

**Cost.** None is known.

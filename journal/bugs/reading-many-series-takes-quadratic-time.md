# Reading a container of many series took quadratic time

**Found by** the independent test of Jupyter.

**Trigger.** `len(stations)` for a dictionary of 20,000 series.

**Effect.** The cell did not start for many minutes.

**Cause.** For each block, `complete_block_references` scanned all indexes of its holders, and `list_index_holders` all
links of the state.

**Fix.** Both build a table once.

**Test.** `test_reading_many_series_visits_each_index_a_bounded_number_of_times` in
`tests/notebook/test_shared_objects.py`.

**Cost.** The memory of two tables, which grow with the number of indexes and links; not measured.

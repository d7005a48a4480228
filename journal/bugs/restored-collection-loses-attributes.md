# A restored Dask dataframe or bag lacks the attributes that the notebook gave it

**Found by** an independent test of Dask and pandas values. **Open.**

**Trigger.** A cell sets `table.attrs = {'scale': 10}` on a Dask dataframe. After an edit of a later cell, the attribute is absent, and that cell uses
its default. The control has no edit.

**Cause (inferred).** Dask's own pickles of these collections omit the instance dictionary, and recell saves them with no reducer or comparison that
notices the omission.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/dask/restored_collection_loses_attributes.py`, an expected failure.

# A restored Dask dataframe or bag lacks the attributes that the notebook gave it

**Found by** an independent test of Dask and pandas values.

**Trigger.** A cell sets `table.attrs = {'scale': 10}` on a Dask dataframe. After an edit of a later cell, the attribute is absent, and that cell uses
its default. The control has no edit.

**Cause (inferred).** Dask's own pickles of these collections omit the instance dictionary, and recell saves them with no reducer or comparison that
notices the omission.

**Fix.** Arrays, bags and dataframes are saved with their instance attributes, except those that a descriptor of the class caches.

**Test.** `test_collections_keep_assigned_attributes`.

**Cost.** Assigned attributes are hashed and stored with their collection; not measured.

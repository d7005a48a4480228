# A choice of an S3 object by its time was restored

**Found by** the independent test of contracts with other systems.

**Trigger.** A cell took the newest object by `modified` or by the `LastModified` of a listing, and an older one was uploaded again.

**Cause.** The version of an object was its ETag, and that of a listing its names and sizes, whatever the call had returned.

**Fix.** A call that returns details has a version of its own, the digest of the whole reply. Only a blocking call of
fsspec that is known to return none, such as `glob` or `size`, keeps the narrow version.

Two designs were not built. A dictionary subclass that records the fields that are read would reach pickles, and misses
`pd.DataFrame(entries)` and later cells. Exempting audited callers misses `dask.delayed(fs.modified)`.

**Cost.** `info` takes two more requests for each object. An identical upload reruns work whose library asks for details,
as Dask's readers, `walk` and asynchronous callers of `_info` do.

**Test.** `test_time_of_an_s3_object_is_an_input_of_the_calls_that_return_it` in `tests/tracing/test_network_inputs.py`.

# A loaded value read a changed file through a wrapped or library function

**Found by** the independent test of Dask. The general test found the conversions, the optimized graphs and the h5py handles.

**Symptom.** `numpy.vectorize`, callable objects, a user's array class, `from_map(pd.read_csv)`, `delayed(np.load)`, `from_npy_stack` and kerchunk references
gave the new values. So did a collection nested more than eight levels deep, or in the result of a Ref.

**Cause.** Only a graph with a bare user function was traced.

**Fix.** Everything but an allowlist is [checked by observation](../observed-lazy-reads.md).

**Test.** `tests/dask_integration/test_lazy_value_matrix.py`.

# A kernel refuses to replay a Dask graph that is grouped with an unsaved object

**Found by** [differential fuzzing](../differential-fuzzing.md), seed 70129.

**Symptom.** A new kernel that reads a generator raises ReplayError, because its cell "gives other values each time".

**Cause.** The cell builds a graph whose keys differ in each execution, and whose variable shares an object with the generator. `_compare_copies` in
`notebook/replay/isolation.py` accepts other keys only if the saved group can be loaded instead.

**Not fixed.** No fix was built. Keeping the replayed graph would give it other keys than the saved values that derive from it. Putting the saved graph into the
replayed array would cut its links to the group's other arrays.

**Test.** `tests/known_bugs/scripts/notebook/kernel_refuses_replay_of_grouped_graph.py`, which is expected to fail.

**Cost.** There is no fix.

# The pickled bytes of a collected Ref failed a cell

**Found by** the review of [the fix that links such bytes](ref-in-pickled-bytes.md).

**Symptom.** A cell that only read a file with `pickle.dumps(ref)` failed with ContentMissingError after `gc`.

**Cause.** The serializer linked every tagged digest, and a commit requires the content of every link.

**Fix.** It omits a digest that the store lacks, unless this process pickled the Ref and so may be able to recompute its value.

**Test.** `test_bytes_of_a_collected_ref_can_be_committed`, `test_task_can_return_the_bytes_of_a_collected_ref` and
`tests/gc/regressions/bytes_of_collected_ref_fail_cell.py`.

**Cost.** Serializing such bytes asks the store. Their identity changes if the value is saved again, which reruns the work that uses them.

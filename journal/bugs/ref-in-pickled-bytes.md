# `gc` deleted a value that a variable held as the bytes of `pickle.dumps(ref)`

**Found by** the independent check of request histories.

**Symptom.** After `gc`, the Ref from `pickle.loads` of a checkpoint's variable had no content.

**Cause.** Nothing in the bytes identified a reference.

**Fix.** Under another pickler, `Links` writes its digests after an ASCII tag, and the serializer links every tagged digest in a payload's
first frame. The links depend only on the bytes, so a restored value has the same payload.

**Rejected.** Linking what this process has pickled makes a payload differ after a restore, which reruns tasks. Linking from the cell
would export the value of an excluded variable.

**Hidden pickles.** A compressed pickle shows no tag, and files are not scanned. Making every foreign pickler raise was rejected by reasoning: it would break
`pickle.dumps(ref)`, `deepcopy` and process pools, which work. Instead, pickling the Ref of a `put` value records that value as a task result of the running cell
or task. `gc` then keeps it, and an export drops it with the other tasks of a cell whose variable or file is excluded, which answers the objection above.
A task's result needs nothing, because the work that submitted it keeps it. `Ref.digest` is no reference, because no call turns it into a Ref.

**Test.** `test_gc_keeps_refs_in_the_bytes_of_a_pickle`, `test_gc_keeps_a_ref_in_a_compressed_pickle_or_a_file` and the export test beside it.

**Cost.** One substring search per payload, not measured. A cell now fails with ContentMissingError if a variable holds the bytes of a Ref
whose value the store lacks. That error replaces a silent loss, and is [limited to Refs that the process pickled](bytes-of-collected-ref-failed-cell.md).

# `gc` deleted a value that a variable held as the bytes of `pickle.dumps(ref)`

**Found by** the independent check of request histories.

**Symptom.** After `gc`, the Ref from `pickle.loads` of a checkpoint's variable had no content.

**Cause.** Nothing in the bytes identified a reference.

**Fix.** Under another pickler, `Links` writes its digests after an ASCII tag, and the serializer links every tagged digest in a payload's
first frame. The links depend only on the bytes, so a restored value has the same payload.

**Rejected.** Linking what this process has pickled makes a payload differ after a restore, which reruns tasks. Linking from the cell
would export the value of an excluded variable.

**Still open.** A compressed or encrypted pickle shows no tag, and no collector can invert an arbitrary encoding. Files are not scanned.
`Ref.digest` is no reference, because no call turns it into a Ref.

**Test.** `test_gc_keeps_refs_in_the_bytes_of_a_pickle`, and two expected failures beside it.

**Cost.** One substring search per payload, not measured. A cell now fails with ContentMissingError if a variable holds the bytes of a Ref
whose value the store lacks. That error replaces a silent loss, and is [limited to Refs that the process pickled](bytes-of-collected-ref-failed-cell.md).

**Status of the open case.** `test_gc_keeps_a_ref_in_a_compressed_pickle` is expected to fail. No attempt is recorded.

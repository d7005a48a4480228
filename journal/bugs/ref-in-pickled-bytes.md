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

A `recell.File` follows the same rule. My first version went through the callback that `task.py` registers for Refs, and failed: a cell that only
uses `recell.File` never imports that module. The second made the task run every time, because it "wrote files before it submitted tasks". A retention executes
nothing, so it no longer ends the staging of files.

**A script's pickle is a limit.** A script commits no checkpoint, so no work exists that could own the value. The store sees the same requests from a script whose pickle
is still in a file and from one whose pickle was deleted, or went through a pipe to a process pool. `gc` must keep the first value and free the second, and cannot tell them apart.

| Option | Why not (by reasoning) |
| --- | --- |
| Keep every value whose Ref a script pickled | Each `Pool.map` over Refs would occupy the store for good, with no name to delete. |
| Embed the value in the pickle | It is no longer a reference: 1,000 pool calls with a Ref to 1 GB would copy 1 TB. |
| Refuse to pickle | It breaks `deepcopy` and process pools. |

So the value lasts for `--keep-unused`, like every result of a script, and the error after that names `gc`.

**Test.** `test_gc_keeps_a_file_in_a_compressed_pickle_or_a_file`, `test_gc_keeps_refs_in_the_bytes_of_a_pickle`, `test_gc_keeps_a_ref_in_a_compressed_pickle_or_a_file` and the export test beside it.

**Cost.** One substring search per payload, not measured. A cell now fails with ContentMissingError if a variable holds the bytes of a Ref
whose value the store lacks. That error replaces a silent loss, and is [limited to Refs that the process pickled](bytes-of-collected-ref-failed-cell.md).

The rule was later [extended to values of any origin](gc-deleted-values-that-work-pickled-again.md).

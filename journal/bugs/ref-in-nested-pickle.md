# `gc` deleted a Ref that an object pickled itself

**Found by** the independent check of request histories.

**Trigger.** An object held `recell.put(value)`, and its `__getstate__` called `pickle.dumps`.

**Effect.** After `gc` the checkpoint's Ref had no content, and `fsck` saw nothing.

**Cause.** Only recell's own encoder turned a Ref into a link.

**Fix.** While a value is being serialized, `Links.__reduce__` adds its digests to that value's payload, whichever pickler calls it.

A variable that holds the bytes of such a pickle is [another bug](ref-in-pickled-bytes.md).

**Test.** `tests/gc/regressions/gc_deletes_ref_that_an_object_pickles.py`.

**Cost.** Such a payload has more links, and `gc` keeps their contents.

# Uses of `cached_property` could race

**Found by** the review of [a race on Python 3.12](../intermittent-tests.md).

**Symptom.** The one race that occurred mixed two maps' results. An attempt to reproduce a second one failed.

**Cause.** `functools.cached_property` has no lock since Python 3.12, so two threads can each keep a value of their own. That matters wherever the
value has state: an evaluator, a queue client, a read hedger, a close watch, a dictionary of loaded packs.

**Options.** An audit of each use holds only until the next thread or property is added. Keeping the first result with `dict.setdefault`, as the first fix
did, still runs the function twice, and some of them start a shell or open descriptors. One lock for each property, as in Python 3.11, makes
all layers of all Dask arrays load one at a time. A lock in the instance would get in the way of pickling it.

**Fix.** `formats/cached_property.py` locks one attribute of one instance, in a table that a forked child clears. It adds no deadlock, because
its locks are finer than those of Python 3.11. Ruff's rule TID251 rejects the standard one in `src`.

**Test.** `tests/formats/test_cached_property.py`.

**Cost.** One lock at the first read. Later reads find the value in the instance, as before. Not measured.

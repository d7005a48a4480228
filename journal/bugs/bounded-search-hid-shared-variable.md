# A large or deep unserializable value hid the variable that it shared

**Found by** the independent test of limits.

**Symptom.** An object with a lock, 300,000 floats and a reference to `limits` kept the old answer after an edit of `limits["threshold"]`.

**Cause.** `search_references` cut each level at 200,000 objects and stopped at depth 8, and reported neither.

**Fix.** The search has no bound. Marking a cut search as sharing everything would have been safe too, but would execute every user of a large model in every run. The search visits each object once, and now drops scalars by type before
any Python loop sees them. It also enters arrays of objects, which the garbage collector does not; that gap was the same mistake at size 1.

**Tests.** `large_unsaved_object_hides_shared_variable.py` and `test_unsaved_references.py`. My first wide case passed without the fix, because a list reports its items in reverse; the variable is now in the middle.

**Cost.** The independent test of this fix found that `print(_)` took 2.4 s instead of 0.02 s beside a frame with a million dates. Dates and times are now dropped by type, like scalars. Other objects in arrays are still visited one by one.

# The idle kernel of a deleted notebook held back GC

**Found by** the review of [a related bug](idle-kernel-blocked-gc-after-other-run.md), which left an expected failure.

**How it showed.** A kernel whose notebook was deleted before it became idle, or had its head in another namespace, never released its session. GC then kept all that anybody used afterwards.

**Cause.** A kernel exchanges its session for a pin, and a pin needed a run of the notebook.

**Fix.** A kernel sends its namespace, and the catalog then pins its checkpoint without a run. That checkpoint is an optional root, so its absence cannot stop a cycle.

**Test.** `test_idle_kernel_releases_its_session_after_the_notebook_is_deleted` in `tests/gc/test_session_guards.py`.

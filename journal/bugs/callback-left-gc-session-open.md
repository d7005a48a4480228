# A callback left an idle kernel's GC session open

**Found by** the independent review of the fix to idle kernels.

**Symptom.** After a callback submitted a task in a kernel that had released its session, the kernel held back GC until its next cell or save.

**Cause.** The submission resumes the session, but only a commit started the idle timer.

**Fix.** The thread that polls for saves restarts the timer when it finds a released session open again.

**Test.** `test_idle_kernel_releases_the_session_that_a_callback_resumed` in `tests/gc/test_session_guards.py`.

**Cost.** Each poll for saves also checks the session's state; not measured.

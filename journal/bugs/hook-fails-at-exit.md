# `doctor` printed an AttributeError at exit

**Found by** the independent test of the operator's tools.

**Trigger.** A finalizer calls a hooked function while Python exits.

**Effect.** A traceback followed the report.

**Cause.** The hook read a module global that had been cleared.

**Fix.** It holds the state in its closure.

**Test.** `test_doctor_exits_without_an_ignored_exception`.

**Cost.** None: the hook does the same work, and only reads its state from elsewhere.

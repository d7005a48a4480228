# Tasks ignore an array that numba froze before `import recell`

**Found by** the review of the manual's limits.

**Trigger.** A script compiles a function, overwrites a global array that it reads, and only then imports recell. This bug is
open.

**Effect.** The script's calls use the old content, and tasks the new.

**Cause.** numba's intermediate code references the array itself, so the old content remains only in the compiled code, where
it may have been folded into other constants. No code of recell ran while the array had it.

**Why it is not fixed.** The content cannot be recovered. Refusing every unobserved compilation that reads an array would
also reject unchanged functions with `cache=True`. Sending the compiled code would tie a task to one kind of processor.
Neither was built.

**Failed attempt.** A prototype compiled the function again and compared the LLVM code, without serial numbers and addresses, to refuse only changed ones.
It found the change in all four trial functions, but also reported one for an unchanged `(value * WEIGHTS).sum()`, so it would refuse right programs.

**Test.** `tests/known_bugs/scripts/reruns/copied_value_behaves_differently.py --numba`, which is expected to fail.

**Cost.** There is no fix yet.

# One exception repeats shared nested tasks (open)

**Found by** the independent test of the fixes to nested tasks and signals.

**Symptom.** A recursion of 13 distinct calls, whose base case raises, executes 465 tasks before it reports the exception.

**Cause.** A failure is never saved, and it reaches only the calls that waited when its attempt began
([why](merged-call-got-earlier-failure.md)). Each later parent repeats the failing subtree. Before that rule, about 190 tasks executed.

**Failed attempt.** The failure also went to later calls of other parents with the same outermost ancestor. That executed 194 tasks,
but gave a wrong answer in four of four runs: parents that began after an input was corrected caught the exception of its earlier
content, and returned their fallback. The attempt was undone, because a wrong answer is worse than a late exception.

**Possible fix.** A failure would carry its observed inputs, those of its failed nested tasks included, for each later call to check.

**Test.** `tests/known_bugs/scripts/execution/failure_repeats_shared_nested_tasks.py`, expected to fail.

**Cost.** There is no fix yet, so the repeated tasks remain the price of that rule.

# Each task searched the whole of a large text input

**Found by** the independent test of the [review of bounds](../bounds-review.md). It was a regression of that review.

**Symptom.** 20 tasks that each used 1,000 bytes of a 1 GB CSV file and wrote below `Path.cwd()` took 14.6 s instead of 3.6 s.

**Cause.** The search of text inputs for literal paths lost its bound of 64 MiB, and ran after every task.

**Fix.** A process remembers the literals of a file of 1 MiB or more by its signature. A file that changed too recently to have one is searched each time. Restoring the bound would have restored the stale answer.

**Test.** `each_task_reads_whole_text_input.py` counts the bytes that the worker reads.

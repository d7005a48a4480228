# A received directory kept another task's files

**Found by.** The independent test of tasks.

**Symptom.** A task wrote `merged.csv` into a received `recell.File` directory, and another script's task summed it.

**Cause.** The copy is shared and untracked, and only its members were verified.

**Fix.** The supervisor fails the creation of any entry in the cache of copies with EROFS. A receiver also removes entries
that are no members, which an untraced script may have added.

**Attempts and alternatives.** Read-only modes would not stop root. Removal alone would not protect a task that runs at the
same time.

**Test.** `test_received_directory_has_only_its_members` in `tests/execution/test_attempt_lifetime.py`.

**Cost.** Work that wrote in or beside a copy must write elsewhere. Each directory of a copy is listed when it is received.
The time was not measured.

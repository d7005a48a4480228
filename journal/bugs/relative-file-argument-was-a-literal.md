# `recell.File("relative")` gave a colleague the result of the author's file

**Found by** the independent test of bundles.

**Trigger.** A copy or an import has other content in the file.

**Effect.** The author's result was restored, and `--with-inputs` omitted the file.

**Cause.** `File` made its path absolute without recording the origin.

**Fix.** It uses `os.path.abspath`, whose hook records the origin, and keeps that origin for later cells.

**Test.** `relative_file_argument` in `tests/reruns/cases/locations.toml`.

**Cost.** A copy with other content executes the task again, and `--with-inputs` adds the file to the bundle.

# A copy reused work that depends on the name of the project's directory

**Found by** the independent test of tasks.

**Trigger.** Work uses `Path("a").resolve().parent.name`, the output of `pwd`, or `../project/a`, and the project is copied under another name.

**Effect.** The copy got the original's label, or checked its own file instead of the one that it reads.

**Cause.** Results were searched only for the directory's whole name, `pwd` counted only beside an absolute path, and `..` was collapsed.

**Fix.** A path that user code makes absolute depends on the location, unless the bytecode of the caller proves that it only locates files. So does
any command that refers to the working directory. A relative path depends on the names of the notebook's ancestors that it spells.

**Test.** `tests/tracing/test_name_resolution.py`.

**Cost.** Copies and imports rerun such work, also where the bytecode cannot be followed, as in a loop over `resolve().glob(...)`.
Edits do not.

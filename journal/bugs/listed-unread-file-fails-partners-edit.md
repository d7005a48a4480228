# A listed file that nothing reads failed a partner's edit

**Found by** the independent test of the fixes to bundles.

**Trigger.** After `export --with-inputs`, a threshold edit of work that calls `os.listdir`, if the author's directory also had a README or an output
of an earlier threshold.

**Effect.** `AbsentInputError`, which recommended the option that the author had used.

**Cause.** Every listed name counts as an input, but `--with-inputs` includes only files that were read.

**Fix.** Under the import, the supervisor adds such names to the listings of their directory, and checks compare the same names. Opening or probing
one still fails. Ignoring the names would give a wrong count, and including the files would export what the notebook never read. Beyond 4,096 such
entries the error remains.

**Test.** `tests/bundle/test_unread_inputs.py`.

**Cost.** Each task under such an import carries those names.

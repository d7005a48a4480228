# A listed file that nothing reads fails a partner's edit (open)

**Found by** the independent test of the fixes to bundles.

**How it showed.** After `export --with-inputs`, a threshold edit fails with `AbsentInputError` in work that calls `os.listdir`, if the author's directory
also had a README or an output of an earlier threshold. The error recommends `--with-inputs`, which the author had used.

**Cause.** Every listed name counts as an input, but `--with-inputs` includes only files that were read.

**Fix.** None was attempted. Ignoring such names would give a wrong answer to work that counts them. The author can list with a narrow `glob` pattern, or the partner can provide the named file.

**Test.** `tests/bundle/test_unread_inputs.py`, expected to fail.

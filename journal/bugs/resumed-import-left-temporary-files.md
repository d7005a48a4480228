# A resumed import left temporary files

**Found by** an independent tester.

**How it showed.** `.recell-partial-*` files of a killed import stayed after it was repeated.

**Cause.** Their names were random, and nothing looked for them.

**Fix.** The name has a digest of the destination's, and a finished import removes those of its own files. A fixed name was
rejected, because a concurrent import could then publish another's partial file.

**Test.** `test_resumed_import_removes_its_temporary_files`.

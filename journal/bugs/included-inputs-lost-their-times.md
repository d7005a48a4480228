# Included inputs lost the times that the run had read

**Found by.** The independent test of clients.

**Symptom.** With `--with-inputs`, a partner's unedited cell that sorted files by `os.path.getmtime` selected another file.

**Cause.** `import -o` wrote the inputs with new times, so the cell executed on the order of extraction.

**Fix.** An extracted input gets the modification time that the author's run read, which the bundle's observations already have.
A change time cannot be set. The author's is assumed while the file keeps the modification time from the extraction.

**Still open.** Times that the run did not read, and those of directories, are the extraction's. Work that executes sees the
extraction's change times. Recording every input's time was not attempted; it needs a new field in the bundle.

An import beside other files [sets no time](updated-input-looked-older-than-output.md), so it still has this bug.

**Test.** `tests/bundle/test_imported_attributes.py`, with an expected failure for a time that the run did not read.

**Cost.** A partner's `chmod` or `setxattr` of such a file does not execute a cell that read only its change time or extended attributes.

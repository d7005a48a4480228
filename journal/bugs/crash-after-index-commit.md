# One SIGKILL during `gc` discarded the whole index

**Found by** the independent test of storage.

**How it showed.** The next start logged "Index is truncated", and every task of every notebook executed again.

**Cause.** LMDB does not write free pages at the end of its file. `LmdbIndex.commit` extended the file only afterwards, and a
short file counted as corrupt. A compacted log cannot rebuild the entries.

**Fix.** The durable marker `index/committing` exists from before the commit until the file is extended. With the marker, a start
finishes the extension. The copy that `shrink` writes is extended before it replaces the index.

**Rejected.** The size that a transaction needs is unknown before it commits, and extending to the map size leaves a sparse
gigabyte for backups to copy. Extending every short file would give LMDB zeroed live pages after a real truncation.

**Test.** `test_crash_before_the_index_file_is_extended_keeps_the_index`.

**Cost.** One directory fsync for each index commit, which is off the request path. Not measured.

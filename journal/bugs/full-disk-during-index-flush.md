# A disk that filled before an index flush stopped the node

**Found by** the independent test of storage.

**How it showed.** The store node exited, and stayed down after space was freed.

**Cause.** LMDB reports a short write as EIO, and only ENOSPC was retried.

**Fix.** EIO and EDQUOT from LMDB are retried too. That is safe after a real I/O error: the log has every row, and the next
transaction writes all its pages again.

**Test.** `test_short_index_write_is_a_full_disk`.

**Cost.** A disk that fails only the index's writes is logged as full, with LMDB's message, instead of stopping the node.

# A start without the manifest deleted an intact index

**Found by** a review of the code, and reproduced by the independent test on a store with one copy.

**Symptom.** The node started once while its files were being put back. All 60 saved random results then had other values.

**Cause.** An absent manifest read as an empty index, whose unlisted runs are leftovers. An absent run counted as damage, after which the manifest and
the other runs were deleted too.

**Fix.** An absent manifest or run raises `MissingIndexFileError`. If the log is complete, it rebuilds the index as before. Otherwise the node refuses to start, changes
nothing, and says what to put back or delete. The file `index/empty` marks the two states in which runs without a manifest are leftovers: the first flush, and a rebuild.

**Failed attempt.** With a marker only for rebuilds, the power-loss tests failed at the first flush.

**Cost.** A replicated node with such a gap used to refill itself, and now needs an operator. Its partner may lack the same file, if one procedure restored both.

**Test.** `test_absent_index_file_can_be_put_back` and its two neighbours in `tests/storage/test_index_damage.py`.

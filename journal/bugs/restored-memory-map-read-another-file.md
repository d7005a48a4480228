# A restored memory map read the file that replaced its own

**Found by** an independent test of the earlier fixes.

**Trigger.** A cell renames another file over a mapped one, and an edited cell reads the map.

**Effect.** It printed the values of the new file.

**Cause.** The map was saved again as its path, with the digest of the new file.

**Fix.** The reducer compares the path with the mapping's entry in `/proc/self/map_files`. If they differ, it saves the values.

**Test.** `test_memory_map_keeps_its_replaced_file` in `tests/notebook/test_restored_datasets.py`.

**Cost.** The bytes of such a map are stored.

# One flipped bit in a file without results stopped a store node

**Found by** the independent test of storage, which flipped each byte of `profiles.sqlite`.

**Cause.** Python raises `UnicodeDecodeError` when SQLite's message quotes a damaged schema. And the checksum of a node's backup does not cover its cluster id, which alone decided whose directory it was.

**Fix.** Such a database is discarded like any damaged one. A backup with another cluster id is the node's own if it has the coordinator's instance, which the checksum covers.
Asking the store for its owner was rejected: opening another cluster's directory can convert its index.

**Test.** `tests/server/regressions/flipped_bit_in_auxiliary_file_stops_store.py`.

# Pins exceeded the limits of a transaction

**Found by** the independent test of storage. The export's pin and the mark table were its leads.

**How it showed.** Once a kernel's pin expired with 127 other records, every `gc` failed.

**Cause.** A store node adds its marker to each transaction that changes a pin, which made 129 writes. Likewise, an export's pin listed every run of its name in one
transaction of at most 1 MiB, twice, and the mark table could pass 1,024 parameters to a SQLite that allows 999.

**Fix.** Batches leave room for the marker. A pin has one record for each 16,384 checkpoints, and its response lists none. Statements take 992 parameters.

Storing the list as a blob would keep the pin small, but an export would then need free space and quota.

**Tests.** `tests/gc/test_size_limits.py` and `test_export_pins_more_runs_than_fit_in_a_transaction`, which lowers both limits. I ran no export of 25,000 real runs.

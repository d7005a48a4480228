# Items added to a restored set iterated in another order

**Found by** the review of the manual's limits.

**Trigger.** A cell removes most items of a set. An edited cell adds one and takes the first three.

**Effect.** They differed from a fresh run's.

**Cause.** The order was restored, but not the size of the hash table or its deleted slots.

**Fix.** A variable's set is saved with the kinds of its slots if a new set would differ. `fingerprint/set_tables.py`
rebuilds that table and checks every lookup.

**Test.** `test_restored_set_orders_later_items_as_the_original` in `tests/fingerprint/test_variables.py`.

**Cost.** One byte per slot, and a second construction when hashing. Equal sets with different tables have different
digests as variables. Task values, a library's own sets
 and empty nested sets keep only their order.

# The inventory lacked a volatile task's input that its cell saved again

**Found by** the tester of the partner's checks.

**How it showed.** The partner's unedited run printed 0 for 5, with `--with-inputs`.

**Cause.** The first version of the inventory took every path that the cell wrote for an output.

**Fix.** It is one only if the cell found it absent or cleared it. Otherwise the order is unknown, and the file counts as a
rewritten input.

**Test.** `volatile_input_is_missing_from_inventory.py`.

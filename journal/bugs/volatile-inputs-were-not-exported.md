# A bundle lacked the inputs of volatile work

**Found by** the independent test of bundles.

**How it showed.** With tasks that appended to a log, the partner's unedited run printed `[0, 0]` for `[3, 4]`. With
`--editable-from`, an earlier cell that runs every time failed at the partner.

**Cause.** What volatile tasks read is no observation of their cell, and the export read only those. `--editable-from` took only
replayed cells for cells that execute.

**Fix.** `notebook/inventory.py` gives, for each cell, what it and all its tasks saw. A cell's record now keeps the probes and
listings of volatile tasks too. `--editable-from` treats a volatile cell as an edited one.

**Test.** `volatile_task_inputs_are_not_exported.py`, `editable_bundle_omits_inputs_of_volatile_cell.py` and
`test_generated_partners.py`.

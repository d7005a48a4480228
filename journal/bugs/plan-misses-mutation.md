# `plan` promised `restore` after a new cell that mutates a variable

**Found by** the independent test of cells.

**Trigger.** A cell such as `config['threshold'] = 35` is inserted.

**Effect.** `plan` said `restore` for a cell that executed.

**Cause.** Only bound names counted as written, and a read of one item did not match its variable.

**Fix.** A new or edited cell may change every mutable variable that it reaches, with its aliases.

**Test.** `test_plan_expects_a_new_cell_to_mutate_what_it_reads`.

**Cost.** More cells are `uncertain`.

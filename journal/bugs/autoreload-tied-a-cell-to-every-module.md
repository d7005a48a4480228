# Under `%autoreload`, a helper edit executed an unrelated cell

**Found by** the independent test with realistic analyses.

**Symptom.** The first cell that a run executed had the size of every local module as an input.

**Cause.** The extension examines each new module after a cell, while that cell is still observed.

**Fix.** Those calls are not traced.

**Test.** `test_autoreload_makes_no_module_an_input_of_other_cells` in `tests/notebook/test_kernel_modules.py`.

**Cost.** No more reruns: the fix only removes the extension's calls from a cell's inputs.

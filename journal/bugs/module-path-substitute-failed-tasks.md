# A substitute record failed a partner's unchanged run

**Found by** the independent test of the bundle fixes.

**Symptom.** Tasks read through a module's `Path(__file__).parent`. A partner without the inputs got ReplayError after three restarts.

**Cause.** The export added a record without the path variables, which the later cells needed.

**Fix.** No substitute is built if a dependent cell has tasks.

**Test.** `tests/bundle/regressions/module_path_substitute_fails_partner.py`.

**Cost.** The cell that imports the module executes at the partner, and needs its own inputs.

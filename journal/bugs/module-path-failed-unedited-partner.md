# A module's path failed a partner's unedited run

**Found by** the independent test of bundles.

**Symptom.** After `from paths import DATA`, a partner without the inputs could not run the imported notebook.

**Cause.** The cell depends on the notebook's directory, so it executed, as did each cell that used `DATA`.

**Fix.** The bundle has a second record of the cell, without the values of those variables. A site uses it only if it lacks a
file that the cell or a dependent cell read. No code there gets the author's path from them.
It is [not built](module-path-substitute-failed-tasks.md) if a dependent cell has tasks.

**Test.** `test_partner_restores_results_but_not_module_paths`.

**Cost.** A cell record has the new field `module_path_names`. An edit that uses such a variable still needs the inputs.

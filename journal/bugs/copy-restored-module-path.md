# A project's copy restored the original's module path

**Found by** the independent test of the operator's tools.

**Symptom.** After `from paths import DATA`, the copy read the original's input and overwrote its output.

**Cause.** A saved value was searched for the text of the notebook's directory, but a `Path` is pickled as its parts.

**Fix.** Once a local module uses `__file__`, the parts count too.

**Tests.** `tests/bundle/regressions/copy_restores_module_path_of_original.py`, and `tests/bundle/regressions/included_inputs_do_not_allow_edit.py --module-path`.

**Cost.** A copy or a partner executes the cells that use such a variable, as with `Path.cwd()`. A partner without the inputs [restores them](module-path-failed-unedited-partner.md).

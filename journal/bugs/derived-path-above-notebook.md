# A derived path above the notebook's directory gave wrong answers elsewhere

**Found by** trying other examples of the fixes for derived paths inside that directory.

**Symptom.** With `DATA = Path.cwd().parent / "data"`, a partner's unedited run globbed nothing and printed 0. With
`Path(__file__).parent.parent / "data"` in a module beside the notebook, a project's copy showed the original's result.

**Cause.** Only absolute paths inside the notebook's directory were taken as possibly derived.

**Fix.** An observation of the location keeps the directory. An export also assumes, relative to it, the outer inputs of the cells
that depend on it. Once a local module uses `__file__`, a cell observes that each outer path which it uses or saves has no
separate counterpart at the same relative path.

**Rejected.** Rerunning for every outer path would end a copy's reuse of work on shared, configured data.

**Tests.** `tests/notebook/test_module_paths.py`, and `test_derived_path_above_the_notebook_is_an_absent_input`.

**Cost.** Such records and bundles show the author's directory. A copy reruns work on a literal path if it happens to have that
counterpart.

**A copy without the counterpart** restored the cell, and wrote into the original's directory. A module's source now settles the usual case: a
global that is built only from `__file__`, literals and path functions is derived, so every copy has another path. An import still takes the author's path, for
its absent inputs. A path that a function or a cell builds from such a root remains [a limit](../limits-of-observation.md).

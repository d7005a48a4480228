# Under an import, a Python subprocess failed its cell with `AbsentInputError`

**Found by** the existing tests, after work that misses an assumed input began to fail.

**Trigger.** A partner lacks an input beside the notebook, and a cell or task runs `python -m`, `python -c` or a script.

**Effect.** The work failed, although it used no absent input.

**Cause.** The subprocess's import system lists `sys.path[0]`, and every listing that lacks an assumed input was an error.

**Fix.** `tracing/recording/module_searches.py` recognizes that listing by its sequence of system calls. It stays an input, but misses an input only
if a module that the author's run used is absent. A later listing of the same directory, as after the subprocess has written there, counts as an
ordinary one.

**Test.** `test_module_search_of_a_subprocess_misses_no_input` and the test after it in `tests/bundle/test_assumed_inputs.py`.

**Cost.** The tracer follows each subprocess's sequence of calls around a listing; not measured.

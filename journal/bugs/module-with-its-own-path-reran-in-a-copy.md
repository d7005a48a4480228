# A local module that holds its own `Path` made its importing cell execute in a copy

**Found by** the existing tests, after repeated imports began to be verified.

**Trigger.** `HERE = Path(__file__).parent` in a local module, and an edit in a copy of the project.

**Effect.** The importing cell executed again.

**Cause.** The digest of a module's data replaced the notebook's directory only as one string. Python 3.11 pickles a `Path` as a tuple of its parts,
with memo references for repeated parts.

**Fix.** The digest resolves references to strings, and also replaces the sequence of the directory's parts.

**Test.** `test_local_module_with_its_own_path_works_for_a_colleague` in `tests/notebook/test_rerun_precision.py`.

**Cost.** Digesting a module's data also resolves its pickle's references; not measured.

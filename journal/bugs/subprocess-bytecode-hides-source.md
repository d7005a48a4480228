# Cached bytecode hid a module that a subprocess imported

**Found by.** The independent test of tasks.

**Symptom.** After `THRESHOLD = 30` became `35` in a module of a Python subprocess, the work was reused.

**Cause.** Python only calls `stat` on the source, which records its size, and reads `__pycache__`, which is ignored.

**Fix.** Once the work has started a program, opening `NAME.*.pyc` counts as reading each `NAME.py` that it has probed.

**Attempts and alternatives.** Deriving the source from the bytecode's directory would miss `PYTHONPYCACHEPREFIX`.

**Test.** `test_source_of_bytecode_that_a_subprocess_reads_is_an_input` in `tests/tracing/test_output_probes.py`.

**Cost.** Those sources are hashed. The time was not measured.

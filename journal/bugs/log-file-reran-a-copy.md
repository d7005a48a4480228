# A log file made a colleague's copy rerun every cell

**Found by** writing `tests/reruns/test_main_job_gate.py`.

**Symptom.** After `logging.basicConfig(filename="analysis.log")` in cell 2, a colleague's threshold edit executed all of cells 2 to 11, and a partner without the inputs failed.

**Cause.** The state of `logging` is an input of every later cell. It was described by each handler's `repr`, which has the file's absolute path.

**Fix.** A `FileHandler` is described by its file's name. A cell that logged already checks that a handler has its own path open.

**Cost.** The cells after such a handler execute once after the upgrade.

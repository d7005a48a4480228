# IPython's startup code was no input

**Found by** the independent test of Jupyter.

**Symptom.** An xarray option from one user's startup file decided the results that colleagues restored.

**Cause.** The profile runs before the engine exists, whose initial state had no settings or variables.

**Fix.** A digest of the profile's code and configuration is a setting that every cell reads. Its variables are the first step, and users of its local
modules are volatile.

**Test.** The tests of profiles and startup code in `tests/notebook/test_kernel_modules.py`.

**Cost.** A kernel with such a profile shares tasks, but not cells, with `recell run` and other profiles. Files that startup code reads count only
through the variables that it binds.

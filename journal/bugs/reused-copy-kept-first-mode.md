# A reused copy kept its source's first mode

**Found by** the differential runs against plain Python.

**Symptom.** After `chmod 600 source.txt`, a reused `shutil.copy` or `cp` left a readable copy.

**Cause.** Modes that libraries and programs use were no inputs.

**Fix.** The mode is an input if `shutil` copied it and an output has it. For native code it is one if the work read the file, requested that mode, and replaced the file or left an output of its size. An import does not check it.

**Test.** `tests/outputs/test_reused_attributes.py` and `tests/bundle/test_output_attributes.py`.

**Cost.** A project's copy whose source has another mode executes that work.

**Left.** `gzip` changes the size. Without that condition, the mode of every data file would be an input.

**Status of the open case.** The case `compressed copy` in `tests/outputs/test_reused_attributes.py` is expected to fail. No attempt is recorded.

# A reused copy kept its source's first mode

**Found by** the differential runs against plain Python.

**Symptom.** After `chmod 600 source.txt`, a reused `shutil.copy` or `cp` left a readable copy.

**Cause.** Modes that libraries and programs use were no inputs.

**Fix.** The mode is an input if `shutil` copied it and an output has it. For native code it is one if the work read the file, requested that mode, and replaced the file or left an output of its size. An import does not check it.

**Test.** `tests/outputs/test_reused_attributes.py` and `tests/bundle/test_output_attributes.py`.

**Cost.** A project's copy whose source has another mode executes that work.

**Programs that change the size.** Without the condition on the size, the mode of every data file would be an input. It is dropped only for work that
ran a program and set an output's mode through a descriptor, as `gzip` does.

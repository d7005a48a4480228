# A file time read below `Series.map` was no input

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** The result of an unlisted library that compares file times was stale, if pandas had called it.

**Cause.** Every library below an audited one counted as part of it, so that pint's definition files would not depend on their times.

**Fix.** A library has that exemption only below an audited package whose metadata requires it, as pint's requires flexparser.

**Test.** `tests/reruns/cases/indirect_inputs.toml`.

**Cost.** A project's copy reruns work in which an audited package's optional dependency reads file times.

# Work that resolved its output path ran a second time

**Found by.** The independent test of the fixes to output probes, which compared reruns with those of 0.2.0.

**Symptom.** A cell with `Path("out/a").resolve().mkdir(parents=True, exist_ok=True)` ran again after a later cell's threshold
was edited ("out created"). 0.2.0 restored it. For a resolved output file, both versions ran the cell or task again.

**Cause.** `realpath` calls `lstat` on each component to find links, and `Path.resolve` adds a `stat` to find loops. These
counted as tests for existence, which stay inputs when their path becomes an output.

**Fix.** Without `strict`, a call by user code records no probes. It records whether each component is a link, also in the
targets of links (`tracing/hooks/path_functions.py`). Calls by libraries keep their probes, because they record no non-links.

**Test.** `tests/tracing/test_resolved_paths.py`, and the "resolved" cases of `tests/outputs/test_writer_reuse.py`.

**Cost.** One more `readlink` for each component. The time was not measured.

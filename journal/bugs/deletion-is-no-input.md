# The result of a deletion was no input

**Found by.** The independent tests of tasks and of documented limits.

**Symptom.** A cell that counted successful `os.remove` calls kept its count. `rmtree("out", ignore_errors=True)` first ran
while `out` was absent, and its reuse left another call's files there. Leads from the same tests: a reused
`unlink(missing_ok=True)` or `rm -d` removed a full directory, and a partitioned `to_parquet` kept old rows.

**Cause.** A deletion was recorded only as an effect, and that of an absent tree not at all. Any program called `rm` counted
as recursive, and `to_parquet` ignored its probes whatever its arguments.

**Fix.** `unlink`, `rmdir` and `rmtree` probe their path. `unlink(missing_ok=True)` and `rm -f` require "absent or a file".
`rmtree(ignore_errors=True)` requires "absent or a directory" and no link. It and `rm -rf` save the tree's deletion even if
there was nothing to delete.

**Attempts and alternatives.** The probe made a cell that deletes its own task's file run every time. A cell's probes that
follow a task's publication of the path are therefore no inputs (`WrittenFiles.select_inputs`).

**Test.** `tests/tracing/test_output_probes.py`, `tests/outputs/test_repeated_runs.py`.

**Cost.** `try: os.remove(output)` before a write runs once more, and again when the old output has another size. The time
was not measured.

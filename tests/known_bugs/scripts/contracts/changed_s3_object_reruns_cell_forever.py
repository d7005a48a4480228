"""After its S3 input has changed once, a cell is never saved again and executes in every run.

Trigger: a cell reads an S3 object, and the object is replaced once. Every later run of the unchanged notebook
executes the cell: "runs every time: overlapped with the thread asyncio_0, whose reads cannot be observed".
With `--edit` no object changes: a second cell that reads S3 is edited below the restored first one.
Cause: the check of a saved record (tracing/observations/urls.py:_fetch_s3_version) starts fsspec's I/O threads
before the tracer starts. tracing/recording/early_threads.py then treats them as foreign threads, and the
notebook's own S3 reads run on them. No new record is saved, so each run checks the old record first again.
Control: the object does not change.
Extra packages: s3fs.
"""

import json
import sys

from harness import IS_CONTROL, run_scenario

CELLS = [
    "import fsspec, time",
    "data = fsspec.filesystem('s3').cat('bucket/input')\ntime.sleep(3)",
    "mask = fsspec.filesystem('s3').cat('bucket/mask')\ntime.sleep(3)",
    "print(data, mask)",
]


def count_executions(workspace):
    workspace.server.objects.update({"bucket/input": b"old", "bucket/mask": b"mask"})
    workspace.run_cells(CELLS)
    if not IS_CONTROL and "--edit" in sys.argv:
        CELLS[2] += "\nmask = mask.upper()"
    elif not IS_CONTROL:
        workspace.server.objects["bucket/input"] = b"new"
    workspace.run_cells(CELLS)
    counts, report_path = [], workspace.root / "report.json"
    for _ in range(3):
        workspace.run_cells(CELLS, "--report", report_path)
        counts.append(sum(cell["status"] != "restored" for cell in json.loads(report_path.read_text())["cells"]))
    return "three unchanged runs execute [0, 0, 0] cells", f"three unchanged runs execute {counts} cells"


run_scenario(count_executions)

"""`recell verify` exits with 0 and says "is verified" although a fresh run prints another result.

The staleness comes from a file in RECELL_IGNORE_PATHS, which stands for any change that recell does not detect.

--subprocess  The cell runs a script that submits tasks. The script reuses their saved results, also with
              `--sample 1`, and the report says "0 of 0 tasks" and lists nothing as not compared.
              Cause (read from the code): only the cell process has the `SamplingResolver`. A subprocess has a
              session of its own, and `FreshExecution` gives it no RECELL_FORCE_ID as `%%recell force` does.
              Fix: execute a subprocess's tasks uncached in a sandbox, or list them as not compared.
--date        The stale value is a date, on a line that also has a timing: "peak on 1998-07-14, took 0.01 s".
              Promise: docs/verify.md, "a printed timing excuses neither a variable nor another word of
              its line". Cause: each word that looked like any date or time was skipped.

--control submits the task from the cell, or prints the timing on its own line.
"""

# cases: --date

from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import Workspace, run_in

SCRIPT = """
import os, recell

@recell.task
def read_peak(path):
    with open(path) as file:
        return file.read()

print(read_peak.submit(os.environ["PEAK_PATH"]).result())
"""
TIMED_CELL = f"""
import os, time

def report_peak():
    start_time = time.time()
    with open(os.environ["PEAK_PATH"]) as file:
        print("peak on", file.read(), end={chr(10) if IS_CONTROL else ", "!r})
    print("took", time.time() - start_time, "s")

report_peak()
"""
CELL = select_case(
    {"--subprocess": SCRIPT if IS_CONTROL else "import sys\n!{sys.executable} peak.py", "--date": TIMED_CELL}
)


def verify_stale_checkpoint(site):
    site.environment["PEAK_PATH"] = str(peak_path := site.ignored_directory / "peak.txt")
    site.write_file("peak.py", SCRIPT)
    site.write_notebook("analysis.ipynb", [CELL])
    peak_path.write_text("1998-07-14")
    site.require_command("run", "analysis.ipynb")
    site.require_command("run", "analysis.ipynb")  # The first run may have added __pycache__.
    peak_path.write_text("2003-08-12")
    result = site.run_command("verify", "analysis.ipynb", "--sample", "1")
    is_reported = result.returncode != 0 or "no saved content to compare" in result.stdout + result.stderr
    return "a difference, or an item that is not compared", result.get_summary(), is_reported


run_in(Workspace, verify_stale_checkpoint)

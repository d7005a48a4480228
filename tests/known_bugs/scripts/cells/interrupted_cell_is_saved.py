"""Ctrl-C during `!command` saves the cell with its half-written file, and every later run restores it.

IPython's `!command` and `os.system` return normally after SIGINT, so the run goes on and exits with 0. The next,
undisturbed run executes nothing, even after the truncated file was deleted, and so does a colleague's copy in
another directory. The same happens if only the command is killed, as by the out-of-memory killer, and if Python
code catches KeyboardInterrupt.

Trigger: SIGINT to the process group of `recell run`, as a terminal sends it, or SIGKILL to the command.
Cause: notebook/executor.py `Executor.stop_cell` and `capture_cell` notice an interrupt only as the cell's exception.
Neither a delivered signal nor a subprocess that died of one makes the cell volatile.
Control: no signal.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import nbformat

ROW_COUNT = 20
MODEL = f"for year in $(seq {ROW_COUNT}); do echo $year $$; sleep 0.2; done > years.txt\n"
COUNT_ROWS = "print('rows', len(open('years.txt').readlines()))"
CASES = {
    "!command, Ctrl-C": ("!bash model.sh", signal.SIGINT),
    "os.system, Ctrl-C": ("import os\nos.system('bash model.sh');", signal.SIGINT),
    "!command, killed": ("!bash model.sh", signal.SIGKILL),
}


def run_case(base: Path, environment: dict[str, str], cell: str, signal_number: int) -> list[int]:
    """Return the row counts of the next run and of a copy's first run."""
    project, copy = base / "project", base / "copy"
    project.mkdir()
    (project / "model.sh").write_text(MODEL)
    notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, [cell, COUNT_ROWS])))
    (project / "analysis.ipynb").write_text(json.dumps(notebook))
    shutil.copytree(project, copy)
    command, output_path = ["recell", "run", "analysis.ipynb"], project / "years.txt"
    options = {"env": environment, "stdin": subprocess.DEVNULL}
    with subprocess.Popen(command, cwd=project, start_new_session=True, **options) as process:
        try:
            deadline = time.monotonic() + 90
            while not (output_path.exists() and output_path.read_text().count("\n") >= 3):
                assert time.monotonic() < deadline, "model.sh wrote fewer than 3 rows in 90 s"
                time.sleep(0.02)
            if "--control" in sys.argv:
                pass
            elif signal_number == signal.SIGINT:
                os.killpg(process.pid, signal_number)
            else:
                os.kill(int(output_path.read_text().split()[1]), signal_number)
            print("exit status of the first run:", process.wait(90), flush=True)
        finally:
            process.kill()
    output_path.unlink(missing_ok=True)
    outputs = [subprocess.check_output(command, cwd=path, timeout=90, **options) for path in (project, copy)]
    return [int(output.split()[-1]) for output in outputs]


signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job's children would ignore SIGINT.
actual = {}
for name, case in CASES.items():
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        environment = {key: value for key, value in os.environ.items() if not key.startswith("RECELL_")}
        environment |= {"RECELL_HOME": f"{directory}/home", "IPYTHONDIR": f"{directory}/ipython"}
        try:
            actual[name] = run_case(Path(directory), environment, *case)
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        finally:
            subprocess.run(["recell", "cluster", "down"], env=environment, capture_output=True, timeout=90)
expected = {key: [ROW_COUNT, ROW_COUNT] for key in CASES}
print("expected:", expected)
print("actual:", actual)
sys.exit(0 if actual == expected else 1)

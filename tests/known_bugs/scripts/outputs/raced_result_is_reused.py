"""A cell that read another run's files is saved, so its wrong result is restored in every later run.

Two runs with other parameters overlap in one directory, as in `recell run -p member 1 & recell run -p member 2`.
They may read each other's files then. But a later run of member 1 alone still prints the mixed result, with exit
status 0 and no notice.

--directory  The cell empties a work directory, writes its part there, and reads all parts.
--link       The cell points a symbolic link at its input, and reads through the link.

Cause (read from the code): `OutputSet.is_determined` (tracing/outputs/output_set.py) takes everything below a
cleared tree, and a link that the work made, for the work's own state. `CloseWatch` checks only the regular files
that the cell opened for writing, so nothing notices a foreign entry or another target.
"""

from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import Workspace, run_in

# Each run waits for the other's marker in RECELL_IGNORE_PATHS, so that their steps interleave in a fixed order.
DEFINITIONS = """
import os, shutil, time
from pathlib import Path

def synchronize_runs(step):
    directory = Path("../ignored")
    (directory / f"{step}-{member}").touch()
    while not (directory / "is_alone").exists() and not (directory / f"{step}-{3 - member}").exists():
        time.sleep(0.05)
"""
CELL = select_case(
    {
        "--directory": """
            time.sleep(member)
            shutil.rmtree("work", ignore_errors=True)
            os.makedirs("work", exist_ok=True)
            synchronize_runs("cleared")
            Path(f"work/part-{member}.txt").write_text(str(10 * member))
            synchronize_runs("written")
            print(sum(int(path.read_text()) for path in Path("work").iterdir()))
        """,
        "--link": """
            synchronize_runs("started")
            time.sleep(3 * (member - 1))
            Path("input.txt").unlink(missing_ok=True)
            os.symlink(f"input-{member}.txt", "input.txt")
            synchronize_runs("linked")
            print(Path("input.txt").read_text())
        """,
    }
)


def start_run(site, member):
    return site.start_process("recell", "run", "analysis.ipynb", "-p", "member", member)


def run_after_race(site):
    site.write_notebook("analysis.ipynb", [DEFINITIONS, CELL])
    for member in (1, 2):
        site.write_file(f"input-{member}.txt", str(10 * member))
    if not IS_CONTROL:
        for process in [start_run(site, member) for member in (1, 2)]:
            site.wait_for_process(process)
    (site.ignored_directory / "is_alone").touch()
    for member in (1, 2) if IS_CONTROL else ():
        site.wait_for_process(start_run(site, member))
    return "10", site.wait_for_process(start_run(site, 1)).get_summary()


run_in(Workspace, run_after_race)

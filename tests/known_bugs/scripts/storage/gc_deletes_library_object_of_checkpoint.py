"""GC deletes a value that the newest committed checkpoint needs, and `fsck` finds nothing.

Trigger: a variable holds a mutable object of an installed library, and a later cell changes that object
through the library. After `recell gc --keep-unused 0s`, or the automatic cycle 14 days later, `load_checkpoint`
of that variable raises ContentMissingError. Running the notebook again restores every cell and repairs nothing.
Cause: `CellRecord.encode` (notebook/records.py) links `outputs` and `groups`, but not the contents in
`library_objects`, which `CheckpointMapping._find_later_copy` reads. No mark reaches those blobs.
Control: no `gc`.
Extra packages: none. The script creates a virtual environment that has one small library of its own.
"""

import site
import venv
from pathlib import Path

from harness import IS_CONTROL, SetupError, get_last_line, run_case

LIBRARY = """
offsets = {}

def register_station(name, offset):
    offsets[name] = offset
"""
SOURCES = [
    "import stations\nsettings = {'offsets': stations.offsets}",
    "for index in range(60):\n    stations.register_station(f'station-{index}', index / 2)",
]
READER = "import recell; print(sum(recell.load_checkpoint('analysis')['settings']['offsets'].values()))"


def install_library(workspace):
    """Return the Python of a new environment that has this one's packages and the library `stations`."""
    directory = workspace.root / "environment"
    venv.create(directory, symlinks=True)
    (packages,) = directory.glob("lib/python*/site-packages")
    (packages / "parent.pth").write_text(
        "".join(f"import site; site.addsitedir({path!r})\n" for path in site.getsitepackages())
    )
    (packages / "stations.py").write_text(LIBRARY)
    metadata = packages / "stations-1.0.dist-info"
    metadata.mkdir()
    (metadata / "METADATA").write_text("Metadata-Version: 2.1\nName: stations\nVersion: 1.0\n")
    (metadata / "RECORD").write_text("stations.py,,\n")
    return Path(directory, "bin", "python")


def compare_outcomes(workspace):
    python = install_library(workspace)
    workspace.write_notebook("analysis", SOURCES)
    run = workspace.run_process(python, "-m", "recell", "run", "analysis.ipynb")
    before = workspace.run_process(python, "-c", READER)
    if run.returncode or get_last_line(before) != "885.0":
        raise SetupError(f"The first run or load failed: {run.stderr} {before.stdout} {before.stderr}")
    if not IS_CONTROL:
        print("gc:", workspace.collect_garbage())
    print("fsck:", workspace.run_command("fsck").stdout.strip())
    print(
        "rerun:",
        workspace.run_process(python, "-m", "recell", "run", "analysis.ipynb").stderr.splitlines()[-1],
    )
    return get_last_line(before), get_last_line(workspace.run_process(python, "-c", READER))


run_case(compare_outcomes)

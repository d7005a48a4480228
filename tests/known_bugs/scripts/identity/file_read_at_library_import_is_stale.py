"""After one edit, a cell no longer depends on the file that its library read at import.

The installed library reads a calibration file with `open` when it is imported.

--edit  Run, edit the last cell, run, change the file, run. The import cell executes for the changed file, but the
        last cell is restored with the old factor. Without the edit (--control) it executes.
        Promise: inputs.md, "A file that an installed library opened through Python is also an input of later cells
        that use that library".
        Cause (read from the code): `LibraryCaches` (tracing/library_state/library_caches.py) learns a library's
        files only from the cells that execute in this process. The deferred import of a restored cell adds none,
        so the edited cell is saved without the file.
        Fix: save a library's files with the importing cell, and pass them on when that cell is restored.
--replay  As --edit, for a library that reads the file in its first call and keeps it with `functools.cache`. The
        replay of the cheap cell that made that call fills the cache, and the edited cell, which takes over 1 s,
        is saved without the file. The cause and the fix are the same.
--module  As --edit, for a local module that calls such a cached function at import. Cause (inferred): the deferred
        import fills the cache, and `ModuleState._cached_inputs` gets no observations from it.
--task  Run, change the file, run. The cell executes, but its tasks are reused with the old factor. With the file in
        a hidden home directory (--control) they execute.
        Cause (read from the code): the worker's fork server imports the library, and `_record_access`
        (tracing/hooks/import_files.py) records only paths below `~/.` and the XDG directories.
        Fix: record every tracked path that a preloaded import accesses.
--directory  The library resolves `Path("data")` at import. A cell finds its files there, but in the very first run
        a task gets the worker's directory and finds none. --control resolves it in the call.
        Cause (inferred): the fork server imports the library outside the notebook's directory.
        Fix: do not preload a library whose import used the working directory.

The exit status is 0, and there is no notice.
"""

from tests.support.scenarios.environment_changes import install_distribution
from tests.support.scenarios.reference import SLEEP, Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

FACTOR_SOURCE = """
    import os

    with open(os.path.expanduser("{path}")) as file:
        FACTOR = float(file.read())

    def calibrate(value):
        return FACTOR * value
"""
CACHE_SOURCE = """
    import functools, os

    @functools.cache
    def read_factor():
        with open(os.path.expanduser("{path}")) as file:
            return float(file.read())

    def calibrate(value):
        return read_factor() * value
"""
DIRECTORY_SOURCE = f"""
    from pathlib import Path

    DATA_DIRECTORY = Path("data"){"" if IS_CONTROL else ".resolve()"}

    def count_files():
        return len(list(DATA_DIRECTORY.glob("*.nc")))
"""
IMPORTS = "import recell, sensors, time"


def install_library(source):
    return lambda site: install_distribution(site.root / "site-packages", "sensors", "1.0", source)


def create_task_run(expression):
    return Run([IMPORTS, f"print(recell.task(lambda: {expression}).submit().result())"])


def write_local_module(source):
    return lambda site: site.write_file("sensors.py", source + "\n    read_factor()\n")


def list_edit_steps(source=FACTOR_SOURCE, earlier_cells=(), suffix="", install=install_library):
    path = "~/factor.txt"
    first_run, edited_run = (
        Run([IMPORTS, *earlier_cells, f"print(sensors.calibrate({value})){suffix}"]) for value in (1, 10)
    )
    return [
        install(source.format(path=path)),
        f"echo 2 > {path}",
        *([edited_run] if IS_CONTROL else [first_run, edited_run]),
        f"echo 3 > {path}",
        edited_run,
    ]


def list_task_steps():
    path, run = "~/.factor.txt" if IS_CONTROL else "~/factor.txt", create_task_run("sensors.calibrate(10)")
    return [
        install_library(FACTOR_SOURCE.format(path=path)),
        f"echo 2 > {path}",
        run,
        f"echo 3 > {path}",
        run,
    ]


def list_directory_steps():
    return [
        install_library(DIRECTORY_SOURCE),
        "mkdir data; touch data/1998.nc data/1999.nc",
        create_task_run("sensors.count_files()"),
    ]


list_steps = select_case(
    {
        "--edit": list_edit_steps,
        "--replay": lambda: list_edit_steps(CACHE_SOURCE, ["print(sensors.calibrate(0))"], SLEEP),
        "--module": lambda: list_edit_steps(CACHE_SOURCE, install=write_local_module),
        "--task": list_task_steps,
        "--directory": list_directory_steps,
    }
)
compare_with_reference(*list_steps())

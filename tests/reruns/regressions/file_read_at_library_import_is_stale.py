"""Work did not depend on the file that its library had read at import, or in an earlier call.

--edit       An edited cell follows the restored import.
--replay     The library keeps the file with `functools.cache`, and a replay fills that cache.
--module     The repeated import of a local module fills such a cache.
--task       A worker's fork server imports the library.
--directory  The library resolves a relative path at import, which gave tasks the worker's directory.
"""

# cases: --edit --replay --module --task --directory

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

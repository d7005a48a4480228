"""`accept-environment` reports equal results for a package version that changes every task's result.

Symptom: the command prints "accepted calibration 1.0 -> 1.1 (executed 2 cells and 3 of 3 tasks again: equal)"
and exits with 0, although version 1.1 gives other results. Later runs serve the results of 1.0, also after
the workers have 1.1, and each checkpoint and bundle says that they were compared.

Trigger: the user upgrades a package in the client's environment while the workers still have the old version,
and the task reaches that package through an import inside a library function, as pandas reaches openpyxl or
xarray a backend. --control upgrades the workers before the command. `recell verify` uses the same resolver.

Cause: a sampled attempt's result was compared without a check of the package versions that it had used.
"""

from tests.support.scenarios.environment_changes import install_distribution
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import Workspace, run_in

CELLS = [
    "import recell, instruments",
    """
    @recell.task
    def calibrate(value):
        return value * instruments.get_factor()

    print(calibrate.map([1, 2, 3]).result())
    """,
]
INSTRUMENTS_SOURCE = """
    def get_factor():
        import calibration
        return calibration.FACTOR
"""


def create_environment(site, version, factor):
    """Return a new library directory that has `version` of the distribution `calibration`."""
    directory = site.root / version / "site-packages"
    install_distribution(directory, "instruments", "1.0", INSTRUMENTS_SOURCE)
    install_distribution(directory, "calibration", version, f"FACTOR = {factor}\n")
    return str(directory)


def restart_cluster(site):
    """Give the workers the client's present packages."""
    site.require_command("cluster", "down")
    site.start_cluster(store_count=2, worker_count=1)


def accept_changed_version(site):
    site.environment["PYTHONPATH"] = create_environment(site, "1.0", factor=2)
    site.start_cluster(store_count=2, worker_count=1)
    site.write_notebook("analysis.ipynb", CELLS)
    require_equal(
        site.require_command("run", "analysis.ipynb").stdout.strip(), "[2, 4, 6]", "the first output"
    )

    site.environment["PYTHONPATH"] = create_environment(site, "1.1", factor=3)
    if IS_CONTROL:
        restart_cluster(site)
    acceptance = site.run_command("accept-environment", "analysis.ipynb")
    if not IS_CONTROL:
        restart_cluster(site)
    output = site.run_command("run", "analysis.ipynb").get_summary()
    return {"is_accepted": False, "has_traceback": False, "output": "[3, 6, 9]"}, {
        "has_traceback": "Traceback" in acceptance.stderr,
        "is_accepted": acceptance.returncode == 0,
        "output": output,
    }


run_in(Workspace, accept_changed_version)

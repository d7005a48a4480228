"""After the upgrade, 0.2.0 serves stale task results that the audit tracer of 0.1.0 saved.

Trigger: 0.1.0 saved a task under its audit tracer, which was its default before Linux 5.9 (RHEL 8) and on macOS.
  The task reads a file in native code. The cluster is upgraded as CHANGELOG.md says, and only then is the file
  changed. netCDF4.MFDataset, scipy.io.mmread and pyarrow.memory_map all show it.
Effect: 0.2.0, with its default tracer, reuses the task and prints the old value, without a notice.
Cause: the changelog says that the audit tracer "missed the reads of native code", but the task fingerprint version
  (fingerprint/snapshot.py) is still 1, and an entry does not record its tracer. Its incomplete inputs stay trusted.
--control runs 0.1.0 with its seccomp tracer.
Needs netCDF4, and OLD_RELEASE_BIN: the bin directory of an environment with 0.1.0 (commit 9b181f8) and the same
  Python and package versions as this one.
"""

import os

import netCDF4
from harness import IS_CONTROL, SetupError, get_last_line, run_scenario, write_notebook

CELLS = [
    "import netCDF4, recell\n@recell.task\ndef read_temperature():\n"
    "    with netCDF4.MFDataset(['../tas.nc']) as dataset:\n        return int(dataset['tas'][0])",
    "print(read_temperature.submit().result())",
]


def write_input(cluster, value):
    with netCDF4.Dataset(cluster.root / "tas.nc", "w", format="NETCDF4_CLASSIC") as dataset:
        dataset.createDimension("time", None)
        dataset.createVariable("tas", "i4", ("time",))[:] = [value]


def check_upgrade(cluster):
    new_environment = cluster.environment
    cluster.environment = new_environment | {
        "PATH": os.pathsep.join([os.environ["OLD_RELEASE_BIN"], new_environment["PATH"]]),
        "RECELL_TRACER": "seccomp" if IS_CONTROL else "audit",
    }
    if "0.1.0" not in cluster.require_command("--version").stdout:
        raise SetupError("OLD_RELEASE_BIN does not hold recell 0.1.0")
    cluster.start_cluster("--stores", 3, "--workers", 1)
    write_input(cluster, 280)
    write_notebook(cluster.notebook_directory / "analysis.ipynb", CELLS)
    cluster.require_command("run", "analysis.ipynb")
    cluster.require_command("cluster", "backup", cluster.root / "backup.json")
    cluster.require_command("cluster", "down")

    cluster.environment = new_environment
    cluster.start_cluster()
    cluster.require_command("run", "analysis.ipynb")
    write_input(cluster, 300)
    result = cluster.require_command("run", "analysis.ipynb")
    print(result.stderr)
    return "300", get_last_line(result)


run_scenario(check_upgrade)

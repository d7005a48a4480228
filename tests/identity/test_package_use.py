"""Which installed packages count for work: those that it could have used, and no others."""

import importlib.metadata
import re
import subprocess
import sys

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import install_library, override_version, run_script

UNRELATED_DISTRIBUTIONS = ("certifi", "charset_normalizer", "click", "packaging", "PyYAML", "tzdata")
# Prints each function of an incidental package that an audited one calls for a typical analysis.
CALL_AUDIT = """
import sys
calls = set()
def record_call(frame, event, argument):
    package = str(frame.f_globals.get('__name__')).partition('.')[0]
    if event == 'call' and package in ('certifi', 'click', 'packaging', 'yaml'):
        caller = str(frame.f_back.f_globals.get('__name__'))
        if caller.partition('.')[0] in ('dask', 'netCDF4', 'pandas', 'xarray', 'zarr'):
            calls.add((package, caller if package == 'yaml' else frame.f_globals['__name__']))
sys.setprofile(record_call)
import xarray as xr
xr.Dataset({'tasmax': ('time', [1.0, 2.0])}).to_netcdf('a.nc')
xr.open_dataset('a.nc', engine='netcdf4', chunks={}).tasmax.rolling(time=2).mean().compute()
sys.setprofile(None)
print(*sorted(' '.join(call) for call in calls), sep='\\n')
"""


def declare_requirements(site_directory, name, *requirements):
    (metadata_directory,) = site_directory.glob(f"{name}-*.dist-info")
    lines = [f"Name: {name}", *(f"Requires-Dist: {item}" for item in requirements)]
    (metadata_directory / "METADATA").write_text("\n".join(lines) + "\n")


def test_unrelated_packages_rerun_nothing_and_used_ones_rerun_their_users(
    tmp_path, site_directory, private_cluster
):
    project = Project(tmp_path)
    project.run_python("-c", "import xarray; xarray.Dataset({'t': ('time', [1.0, 2.0])}).to_netcdf('a.nc')")
    cells = [
        "import recell, netCDF4, numpy as np, pandas as pd, xarray as xr",
        "@recell.task\ndef read_maximum(index):\n    COUNT('read')\n"
        "    with xr.open_dataset('a.nc', engine='netcdf4') as dataset:\n"
        "        return float(dataset.t.max()) + index\nprint(read_maximum.map([1, 2]).result())",
        "print(float(xr.open_dataset('a.nc', chunks={}).t.mean()))",
        "print(pd.Timestamp('2020-07-01', tz='UTC').tz_convert('Europe/Paris'))",
        "print(pd.Timestamp('2020-01-01', tz='UTC').tz_convert('Europe/Paris'))",
        "print(total := np.arange(3).sum())",
        "print(repr(total))",
    ]
    project.check(cells)
    for name in UNRELATED_DISTRIBUTIONS:
        override_version(site_directory, name, "2099.1")
    assert not project.check(executed=[4, 5], replayed=[]).counts["read"]
    cells[1] += "\nprint('edited')"
    assert not project.check(cells, executed=[2]).counts["read"]
    override_version(site_directory, "numpy", importlib.metadata.version("numpy") + ".post1")
    assert project.check(executed=[1, 2, 3, 4, 5, 6, 7]).counts["read"] == 2


@pytest.mark.parametrize(
    "conversion",
    [
        "datetime.datetime(2020, 7, day, tzinfo=zoneinfo.ZoneInfo('Europe/Paris')).utcoffset()",
        "datetime.datetime(2020, 7, day, tzinfo=zone).utcoffset()",
    ],
    ids=["by name", "as a global"],
)
def test_time_zone_data_counts_for_work_that_gets_a_cached_zone(
    tmp_path, site_directory, private_cluster, conversion
):
    project = Project(tmp_path)
    cells = [
        "import datetime, recell, zoneinfo",
        "zone = zoneinfo.ZoneInfo('Europe/Paris')",
        f"day = 1; print({conversion})",
        f"print(recell.task(lambda day: COUNT('convert') and {conversion}).map(range(1, 9)).result())",
    ]
    project.check(cells)
    override_version(site_directory, "tzdata", "2099.1")
    assert project.check(executed=[2, 3, 4]).counts["convert"] == 8


def test_requirement_counts_only_if_its_library_imported_or_read_it(
    tmp_path, site_directory, private_cluster
):
    source = """
import functools, pathlib
from eager import eager_value
@functools.cache
def get_lazy_value():
    import lazy
    return lazy.lazy_value
@functools.cache
def read_table(): return (pathlib.Path(__file__).parent / 'tables/values.txt').read_text()
"""

    def install_requirement(name, version):
        install_library(site_directory, name, version, f"{name}_value = {version}")
        if name == "tables":
            (site_directory / "tables").mkdir(exist_ok=True)
            (site_directory / "tables/values.txt").write_text(str(version))

    requirements = ("unused", "tables", "lazy", "eager")
    install_library(site_directory, "model", "1.0", source)
    declare_requirements(site_directory, "model", *requirements)
    for name in requirements:
        install_requirement(name, 1)
    call = "(model.eager_value, model.get_lazy_value(), model.read_table())"
    task = "print(recell.task(lambda _: COUNT('task') and {}).map(range({})).result())"
    cells = [
        "import model, recell",
        "import unused; print(recell.task(lambda _: unused.unused_value).map([1]).result())",
        f"print({call})",
        f"print(1, {call})",
        task.format(call, 4),
    ]
    project = Project(tmp_path)
    project.check(cells)
    install_requirement("unused", 2)
    assert not project.check([*cells[:-1], cells[-1] + ";"], executed=[2, 5], replayed=[3, 4]).counts["task"]
    for name in requirements[1:]:
        install_requirement(name, 2)
        assert project.check().counts["task"] == 4


def test_bytecode_directory_is_no_package(tmp_path, site_directory, cluster, monkeypatch):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE")
    (site_directory / "__pycache__").mkdir()
    install_library(site_directory, "model", "1.0", "import weights")
    install_library(site_directory, "weights", "1.0")
    project = Project(tmp_path)
    for version, executed in [(1, [1]), (2, [])]:
        install_library(site_directory, "unused", version)
        # pip and conda list the bytecode that they compile.
        record_path = site_directory / f"unused-{version}.dist-info/RECORD"
        record_path.write_text("__pycache__/unused.cpython-311.pyc,,\nunused.py,,\n")
        assert project.run(["import model; print(model.__name__)"]).executed == executed
    assert list(site_directory.glob("__pycache__/weights.*.pyc"))


def test_requirement_of_native_code_counts(tmp_path, site_directory, cluster):
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", site_directory / "core.so"]
    subprocess.run(command, input="int get_value() { return 1; }", text=True, check=True)
    install_library(
        site_directory, "model", "1.0", f"import ctypes\ncore = ctypes.CDLL('{site_directory}/core.so')"
    )
    declare_requirements(site_directory, "model", "runtime")
    project = Project(tmp_path)
    for version in (1, 2):
        install_library(site_directory, "runtime", version)
        project.check(["import model; print(model.core.get_value())"], executed=[1])


def test_incidental_package_counts_for_user_code_and_other_libraries(tmp_path, site_directory, cluster):
    install_library(site_directory, "model", "1.0", "import yaml\nfactor = yaml.safe_load('1e3')")
    project = Project(tmp_path)
    cells = ["import dask", "import model; print(model.factor)", "import yaml; print(yaml.safe_load('1e3'))"]
    project.check(cells)
    override_version(site_directory, "PyYAML", "2099.1")
    project.check(executed=[2, 3])


def test_audited_libraries_call_incidental_packages_only_for_the_audited_purposes(tmp_path):
    process = subprocess.run(
        [sys.executable, "-c", CALL_AUDIT], cwd=tmp_path, capture_output=True, text=True, check=True
    )
    audited_call = r"certifi certifi\.core|packaging packaging\.version|yaml dask\.config"
    calls = process.stdout.splitlines()
    assert calls and [call for call in calls if not re.fullmatch(audited_call, call)] == []


def test_worker_hides_the_distributions_that_the_client_lacks(
    tmp_path, site_directory, create_cluster, monkeypatch
):
    source = """
import importlib.metadata, importlib.util, pkgutil
try:
    from solver import k
except ImportError:
    k = 0
def describe_solver():
    is_listed = 'solver' in [item.name for item in pkgutil.iter_modules()]
    plugins = importlib.metadata.entry_points(group='solvers')
    return k, bool(importlib.util.find_spec('solver')), is_listed, len(plugins)
"""
    install_library(site_directory, "regrid", "1.0", source)
    extended_directory = tmp_path / "extended/site-packages"
    install_library(extended_directory, "solver", "1.0", "k = 1")
    (extended_directory / "solver-1.0.dist-info/entry_points.txt").write_text("[solvers]\na = solver:k")
    extended_path = f"{site_directory}:{extended_directory}"
    monkeypatch.setenv("PYTHONPATH", extended_path)
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=1).cluster_file)
    script = """
        import importlib.util, recell, regrid
        @recell.task
        def describe_solver(index):
            COUNT('task')
            return *regrid.describe_solver(), bool(importlib.util.find_spec('solver'))
        print(set(describe_solver.map(range(4)).result()))
    """
    project.environment["PYTHONPATH"] = extended_path
    assert run_script(project, script) == "{(1, True, True, 1, True)}\n"
    project.environment["PYTHONPATH"] = str(site_directory)
    assert run_script(project, script) == "{(0, False, False, 0, False)}\n"
    assert (project.log_directory / "executions.log").read_text().count("task") == 8
    script = """
        import recell, subprocess, sys
        command = [sys.executable, '-c', 'import solver']
        try:
            recell.task(lambda: subprocess.run(command).returncode).submit().result()
        except recell.RecellError as error:
            print(error)
    """
    assert "solver 1.0 -> absent" in run_script(project, script)

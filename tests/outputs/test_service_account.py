"""With workers under a service account, a task behaves as a local call of its function does."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.support.accounts import UnixUser, describe_permissions
from tests.support.cluster import LocalCluster, wait_until
from tests.support.notebooks import build_notebook
from tests.support.traced_process import TracedProcess

SCRIPT = """
import glob, os, subprocess, sys, recell
from pathlib import Path

def read_or_default(path):
    try:
        return Path(path).read_text()
    except OSError:
        return "default"

def call_nested(function):
    return recell.task(function).submit().result() if IS_REMOTE else function()

@recell.task(cache={cache})
def work():
    return {expression}

IS_REMOTE = sys.argv[1] == "actual"
try:
    print(repr(work.submit().result() if IS_REMOTE else work()))
except Exception as error:
    print(type(error).__name__, error)
"""
FALLBACK_NOTICE = "run on this machine, under your account"
# The expression, the mode of the working directory, and whether the workers' account can evaluate it.
CASES = {
    "no files, private directory": ("1 + 1", 0o700, True),
    "absolute path, private directory": ("Path('{root}/public').read_text()", 0o700, True),
    "library, private directory": ("float(__import__('xarray').DataArray([1.0]).sum())", 0o700, True),
    "absent file, private directory": ("os.path.exists('absent')", 0o700, True),
    "present file, private directory": ("os.path.exists('input.txt')", 0o700, False),
    "glob, private directory": ("glob.glob('*.txt')", 0o700, False),
    "parent, private directory": ("os.path.exists(os.path.abspath('../../public'))", 0o700, False),
    "location, private directory": ("str(Path.cwd().parent)", 0o700, False),
    "program, private directory": ("subprocess.getoutput('ls')", 0o700, False),
    "local module, private directory": ("__import__('helpers').VALUE", 0o700, False),
    "new files": ("os.makedirs('a/b') or Path('a/b/c').write_text('1' * 500_000)", 0o755, True),
    "overwrite and delete": ("Path('input.txt').write_text('1'), os.unlink('helpers.py')", 0o755, True),
    "overwrite a colleague's file": ("Path('shared').write_text('1')", 0o755, True),
    "append": ("open('input.txt', 'a').write('1')", 0o755, False),
    "append to a new file": ("open('log', 'a').write('1')", 0o775, False),
    "symbolic link": ("os.symlink('input.txt', 'link')", 0o775, False),
    "enter a new directory": ("subprocess.getoutput('mkdir a && cd a && echo 1 > b')", 0o775, False),
    "nested write": ("call_nested(lambda: Path('out').write_text('1'))", 0o775, False),
    "nested private input": ("call_nested(lambda: read_or_default('secret'))", 0o755, False),
    "private input": ("Path('secret').read_text()", 0o755, False),
    "private input, error suppressed": ("read_or_default('secret')", 0o755, False),
    "private input of a program": ("subprocess.getoutput('cat secret')", 0o755, False),
    "workers' input": ("read_or_default('{root}/service/secret')", 0o755, False),
    "workers' input in an exception": ("int(Path('{root}/service/secret').read_text())", 0o755, False),
    "workers' input, uncached": ("read_or_default('{root}/service/secret')", 0o755, False),
    "link to the workers' input": ("read_or_default('{root}/link')", 0o755, False),
    "workers' directory": ("Path('{root}/service/new').write_text('1')", 0o755, False),
    "access test": ("os.access('input.txt', os.W_OK), os.access('secret', os.R_OK)", 0o755, False),
}


@pytest.fixture(scope="module")
def site():
    if os.geteuid():
        pytest.skip("changing accounts needs root")
    with tempfile.TemporaryDirectory() as name:
        (root := Path(name)).chmod(0o755)
        service, alice, bob = (UnixUser(root, user_id) for user_id in (61000, 61001, 61002))
        try:
            service.run_python("-c", "import recell")
        except (AssertionError, PermissionError):
            pytest.skip("other accounts cannot read this Python environment")
        service.write_file(root / "public", "public", 0o644)
        service.write_file(service.create_directory(root / "service", 0o755) / "secret", "service", 0o600)
        service.write_file(service.create_directory(root / "hidden", 0o700) / "data", "service", 0o644)
        (root / "link").symlink_to("hidden/data")
        cluster, workers = LocalCluster(root / "cluster"), []
        try:
            cluster.start("--stores=1", "--workers=0")
            path = shutil.copy(cluster.issue_credential("service", "--role=worker"), service.home)
            service.take_ownership(Path(path), 0o600)
            workers += [service.start_python("-m", "recell", "node", path, "--slots=1") for _ in range(2)]
            wait_until(lambda: len(cluster.get_statuses()) == 3)
            for user in (alice, bob, service):
                path = shutil.copy(cluster.issue_credential(f"user{user.id}"), user.home)
                user.environment["RECELL_CLUSTER"] = str(user.take_ownership(Path(path), 0o600))
            yield SimpleNamespace(root=root, service=service, alice=alice, bob=bob)
        finally:
            for worker in workers:
                worker.kill()
                worker.wait()
            cluster.destroy()


@pytest.fixture
def parent_directory(site):
    return site.alice.create_directory(site.root / os.urandom(8).hex(), 0o755)


def run_notebook(user, directory, sources):
    user.write_file(directory / "analysis.ipynb", json.dumps(build_notebook(sources)), 0o644)
    return user.run_python("-m", "recell", "run", "analysis.ipynb", cwd=directory)


@pytest.mark.parametrize("case", CASES)
def test_task_equals_a_local_call(site, parent_directory, case):
    expression, directory_mode, runs_on_workers = CASES[case]
    source = SCRIPT.format(expression=expression.format(root=site.root), cache="uncached" not in case)
    outcomes = []
    for name in ("expected", "actual"):
        directory = site.alice.create_directory(parent_directory / name, directory_mode)
        site.alice.write_file(directory / "input.txt", "input", 0o644)
        site.alice.write_file(directory / "helpers.py", "VALUE = 1", 0o644)
        site.alice.write_file(directory / "secret", "alice", 0o600)
        site.bob.write_file(directory / "shared", "bob", 0o664)
        process = site.alice.run_python("-c", source, name, cwd=directory)
        sizes = {path.name: path.stat().st_size for path in directory.rglob("*")}
        outcomes.append((process.stdout, sizes, describe_permissions(directory)))
    assert outcomes[1] == outcomes[0]
    assert (FALLBACK_NOTICE not in process.stderr) == runs_on_workers, process.stderr


@pytest.mark.parametrize("private_name", [".", "project"])
@pytest.mark.parametrize("module_name", ["colorsys", "toolz"])
@pytest.mark.parametrize("cache", [False, True])
def test_local_module_shadows_a_library_in_a_private_directory(
    site, parent_directory, private_name, module_name, cache
):
    directory = site.alice.create_directory(parent_directory / "project", 0o755)
    (parent_directory / private_name).chmod(0o700)
    site.alice.write_file(directory / f"{module_name}.py", "VALUE = 1", 0o644)
    expression = f"getattr(__import__({module_name[::-1]!r}[::-1]), 'VALUE', {private_name!r})"
    script = site.alice.write_file(
        directory / "script.py", SCRIPT.format(expression=expression, cache=cache), 0o644
    )
    assert site.alice.run_python(script, "actual", cwd=directory).stdout == "1\n"


@pytest.mark.parametrize("function", ["__import__", "importlib.import_module"])
def test_library_of_an_earlier_task_does_not_replace_a_local_module(tmp_path, function):
    source = f"import importlib; {function}('colorsys')"
    with TracedProcess(tmp_path) as process:
        _, execution = (process.execute(source, stage_writes=True) for _ in range(2))
        (tmp_path / "colorsys.py").touch()
        assert "colorsys.py" in execution.describe_changes()[0]
        with pytest.raises(RuntimeError, match=f"both {tmp_path}/colorsys.py and a library"):
            process.execute(source, stage_writes=True)


def test_task_that_cannot_be_repeated_fails_with_the_path_the_account_and_the_remedy(site, parent_directory):
    log = site.alice.write_file(parent_directory / "log", "", 0o664)
    secret = site.alice.write_file(parent_directory / "secret", "alice", 0o600)
    source = SCRIPT.format(expression="open('log', 'a').write('1'), read_or_default('secret')", cache=True)
    message = site.alice.run_python("-c", source, "actual", cwd=parent_directory).stdout
    assert all(part in message for part in ("TaskError", str(secret), "uid 61000", "--owner-only")), message
    assert log.read_text() == "1"


@pytest.mark.parametrize("call", ["read_file(PATH)", "recell.task(read_file).submit(PATH).result()"])
@pytest.mark.parametrize(("directory_mode", "file_mode"), [(0o755, 0o600), (0o700, 0o644)])
def test_nothing_is_reused_by_a_user_who_cannot_read_its_input(
    site, parent_directory, call, directory_mode, file_mode
):
    data = site.alice.create_directory(parent_directory / "data", directory_mode)
    path = site.alice.write_file(data / "embargoed", "embargoed", file_mode)
    sources = [
        f"import recell\nPATH = {str(path)!r}\n"
        "def read_file(path):\n  try: return open(path).read()\n  except PermissionError: return 'denied'",
        f"print({call})",
    ]
    for user, expected in ((site.alice, "embargoed\n"), (site.bob, "denied\n")):
        directory = user.create_directory(parent_directory / str(user.id), 0o755)
        assert run_notebook(user, directory, sources).stdout == expected


@pytest.mark.parametrize("expression", ["{}", "int({})", "print({}, flush=True) or os._exit(1)"])
@pytest.mark.parametrize("name", ["data/value", "link"])
def test_saved_result_of_a_nested_task_needs_the_users_access(site, parent_directory, name, expression):
    data = site.service.create_directory(parent_directory / "data", 0o700)
    site.service.write_file(data / "value", "restricted", 0o644)
    (parent_directory / "link").symlink_to(data / "value")
    read_call = f"call_nested(lambda: Path('{parent_directory / name}').read_text())"
    source = SCRIPT.format(expression=expression.format(read_call), cache=False)
    outputs = []
    for user in (site.service, site.bob):
        process = user.run_python("-c", source, "actual", cwd=parent_directory)
        outputs.append(process.stdout + process.stderr)
    assert ["restricted" in output for output in outputs] == [True, False], outputs
    assert "PermissionError" in outputs[1]


def test_acl_entries_decide_where_a_task_runs(site, parent_directory):
    if not shutil.which("setfacl"):
        pytest.skip("setfacl is not installed")
    directory = site.bob.create_directory(parent_directory / "project", 0o700)
    subprocess.run(["setfacl", "-m", "u:61000:rx,u:61001:rwx", directory], check=True)
    source = SCRIPT.format(expression="Path('through-acl').write_text('1')", cache=True)
    assert site.alice.run_python("-c", source, "actual", cwd=directory).stderr == ""
    assert (directory / "through-acl").stat().st_uid == site.alice.id


@pytest.mark.parametrize("directory_mode", [0o755, 0o700])
def test_dask_writes_zarr_and_netcdf_as_the_user(site, parent_directory, directory_mode):
    directory = site.alice.create_directory(parent_directory / "project", directory_mode)
    sources = [
        "import numpy as np, xarray as xr\n"
        f"values = np.random.default_rng({directory_mode}).random(400_000)\n"
        "xr.Dataset({'t': ('x', values)}).to_netcdf('in.nc')",
        "result = xr.open_dataset('in.nc', chunks=100_000).map_blocks(lambda block: np.exp(block))",
        "result.to_zarr('out.zarr', mode='w'); result.to_netcdf('out.nc')",
        "expected = np.exp(xr.load_dataset('in.nc'))\n"
        "print(xr.open_zarr('out.zarr').equals(expected), xr.load_dataset('out.nc').equals(expected))",
    ]
    process = run_notebook(site.alice, directory, sources)
    assert process.stdout.endswith("True True\n")
    assert "runs every time" not in process.stderr
    assert (FALLBACK_NOTICE in process.stderr) == (directory_mode == 0o700), process.stderr
    permissions = {
        (item[0], item[2]) for name, item in describe_permissions(directory).items() if "out" in name
    }
    assert permissions == {(site.alice.id, "drwxr-x---"), (site.alice.id, "-rw-r-----")}


def test_account_problems_name_the_directory_that_workers_cannot_read(site, parent_directory):
    source = "from recell.client.account_checks import *; print(*list_account_problems())"
    assert site.alice.run_python("-c", source, cwd=parent_directory).stdout == "\n"
    assert f"cannot read {site.alice.home}" in site.alice.run_python("-c", source).stdout

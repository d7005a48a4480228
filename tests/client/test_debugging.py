"""`recell debug`"""

import contextlib
import stat

import msgspec
import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from recell.client.failed_calls import FailedCall
from recell.formats.digest import hash_parts
from tests.support.notebooks import Project

DEFINITIONS = """
import os, recell, helpers
os.environ['REGION'] = 'alps'
scale = 10

@recell.task
def load_values(count):
    return list(range(count))

@recell.task
def check_value(index, values, *, limit):
    open('result.txt', 'w').write('partial')
    total = helpers.add(values[index] * scale, len(values))
    assert index not in limit or os.path.exists('repaired')
"""
FAILING_CELL = "check_value.map(range(5), [load_values.submit(50_000)] * 5, limit={%s}).result()"


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_HOME"] = str(tmp_path / "home")
    project.write_file("helpers.py", "def add(first, second):\n    return first + second")
    return project


def run_debugger(project, commands, *arguments, exit_code=1):
    with project.start_command("debug", *arguments) as process:
        stdout, stderr = process.communicate(commands, timeout=120)
    assert process.returncode == exit_code, stdout + stderr
    return stdout + stderr


def test_failed_task_is_repeated_with_its_state_and_changes_no_file(project, tmp_path):
    assert "No task of" in run_debugger(project, "", project.name, exit_code=2)
    project.run([DEFINITIONS, FAILING_CELL % "1, 2"], exit_code=1)
    result = project.run([DEFINITIONS, FAILING_CELL % "3"], exit_code=1)
    assert f"recell debug {project.name}" in result.process.stderr
    (failure,) = project.run_command("debug", project.name, "--list").stdout.splitlines()[1:]
    assert "check_value(3, [0, 1, " in failure and "AssertionError" in failure
    assert {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "home/failures").iterdir()} == {0o600}
    assert "has 1 task(s)" in run_debugger(project, "", project.name, "2", exit_code=2)

    path = project.write_file("result.txt", "complete")
    commands = "p total, os.environ['REGION'], open('result.txt').read()\n"
    assert "(50030, 'alps', 'partial')" in run_debugger(project, commands, project.name)
    project.write_file("repaired", "")
    assert "succeeded here" in run_debugger(project, "", project.name, exit_code=0)
    assert path.read_text() == "complete"


def test_crashed_task_is_stepped_and_a_nested_failure_is_reached_through_its_parent(project):
    source = """import os, recell
@recell.task
def crash(code):
    os._exit(code)
@recell.task
def invert(value):
    return 1 / value
@recell.task
def submit_nested(value):
    return invert.submit(value - 1).result()
crash.submit(9).result(errors='return')
submit_nested.submit(1).result()"""
    project.run_python(project.write_file("model.py", source), exit_code=1)
    assert "-> os._exit(code)\n(Pdb) 9\n" in run_debugger(project, "n\np code\nq\n", "model.py", "--step")
    assert "-> return invert.submit(" in run_debugger(project, "w\n", "model", "2")
    assert "-> return 1 / value\n(Pdb) 0\n" in run_debugger(project, "p value\n", "model")
    assert len(project.run_command("debug", "model", "--list").stdout.splitlines()) == 1 + 3


TOKEN = "k7Qz91mXw4Tb60Rv"
READER = "@recell.task\ndef fetch(index):\n    region, key = os.environ.get('REGION'), %s\n    1 / index\n"


def read_failure_files(project):
    """Return their content, with each group as far as the files alone can decrypt it."""
    paths = list((project.root / "home/failures").iterdir())
    calls = [msgspec.msgpack.decode(path.read_bytes(), type=FailedCall) for path in paths]
    groups = [group for call in calls for group in call.groups]
    assert groups
    content = b"".join(path.read_bytes() for path in paths)
    for group in groups:
        with contextlib.suppress(InvalidTag):
            content += AESGCM(hash_parts(group.salt, b"")).decrypt(group.salt, group.ciphertext, None)
    return content


def test_environment_variables_come_from_the_debugging_shell_and_saved_cells(project):
    project.environment |= {"API_TOKEN": TOKEN, "FSSPEC_HTTP_PASSWORD": TOKEN[::-1]}
    cells = [
        "import os, recell\nos.environ['REGION'] = 'alps-' + str(6 * 7)",
        READER % "os.getenv('API_TOKEN')",
    ]
    for index in ("0", "0.0"):  # The second run restores the cell that sets REGION.
        project.run([*cells, f"fetch.submit({index}).result()"], exit_code=1)
        text = run_debugger(project, "p region, key\n", project.name)
        assert f"('alps-42', '{TOKEN}')" in text and "are unset here" not in text
    content = read_failure_files(project)
    assert (
        b"private_function_part" in content
        and TOKEN.encode() not in content
        and TOKEN[::-1].encode() not in content
    )

    del project.environment["API_TOKEN"]
    text = run_debugger(project, "p region, key\n", project.name)
    assert "('alps-42', None)" in text and "not saved: API_TOKEN\n" in text


@pytest.mark.parametrize("padding_size", [0, 100_000], ids=["inline function", "stored function"])
def test_global_that_contains_a_variable_is_encrypted_under_it(project, padding_size):
    project.environment["API_TOKEN"] = TOKEN
    source = (
        "import os, recell\nos.environ['REGION'] = 'alps'\n"
        f"HEADER = ['Bearer ' + os.environ['API_TOKEN'], *range({padding_size})]\n"
    )
    source += READER % "list(HEADER)[0]" + "fetch.submit(0).result()"
    project.run_python(project.write_file("model.py", source), exit_code=1)
    assert TOKEN.encode() not in read_failure_files(project)
    assert f"('alps', 'Bearer {TOKEN}')" in run_debugger(project, "p region, key\n", "model")
    project.environment["API_TOKEN"] = "other"
    assert "contain the values of API_TOKEN" in run_debugger(project, "", "model", exit_code=2)


@pytest.mark.xfail(strict=True, reason="A failed call's file has the globals that no variable supplied")
def test_global_from_a_file_is_not_saved(project):
    project.write_file(".key", TOKEN)
    source = "import os, recell\nKEY = open('.key').read()\n" + READER % "KEY" + "fetch.submit(0).result()"
    project.run_python(project.write_file("model.py", source), exit_code=1)
    assert TOKEN.encode() not in read_failure_files(project)


def test_task_is_repeated_with_the_options_of_its_libraries(project):
    cells = [
        "import recell, xarray as xr\nxr.set_options(arithmetic_join='exact');",
        "@recell.task\ndef add(start):\n"
        "    return xr.DataArray([1], {'x': [0]}) + xr.DataArray([1], {'x': [start]})\n"
        "add.submit(1).result()",
    ]
    project.run(cells, exit_code=1)
    assert "(Pdb)" in run_debugger(project, "", project.name)


def test_variable_that_a_global_path_contains_is_not_needed(project):
    source = (
        "import os, recell\nDIRECTORY = '/archive/' + os.getcwd().split('/')[-2]\n"
        + READER % "DIRECTORY"
        + "fetch.submit(0).result()"
    )
    project.environment["CAMPAIGN"] = project.root.name
    project.run_python(project.write_file("model.py", source), exit_code=1)
    del project.environment["CAMPAIGN"]
    assert "(Pdb)" in run_debugger(project, "", "model")

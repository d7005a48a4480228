"""`recell debug`"""

import signal
import stat

import psutil
import pytest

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
    contents = [path.read_bytes() for path in (project.root / "home/failures").iterdir()]
    assert contents
    return b"".join(contents)


def test_environment_variables_come_from_the_debugging_shell_and_saved_cells(project):
    project.environment |= {"API_TOKEN": TOKEN, "FSSPEC_HTTP_PASSWORD": TOKEN[::-1]}
    cells = [
        "import os, recell\nos.environ['REGION'] = 'alps-' + str(6 * 7)",
        READER % "os.getenv('API_TOKEN')",
    ]
    for index in ("0", "0.0"):  # The second run restores the cell that sets REGION.
        project.run([*cells, f"fetch.submit({index}).result()"], exit_code=1)
        text = run_debugger(project, "p region, key\n", project.name)
        assert f"('alps-42', '{TOKEN}')" in text and "are unset" not in text
    content = read_failure_files(project)
    assert TOKEN.encode() not in content and TOKEN[::-1].encode() not in content

    del project.environment["API_TOKEN"]
    text = run_debugger(project, "p region, key\n", project.name)
    assert "('alps-42', None)" in text and "failed run's: API_TOKEN\n" in text


def test_no_global_is_saved_and_the_script_supplies_them_again(project):
    project.environment["API_TOKEN"] = TOKEN + "variable"
    project.write_file(".key", TOKEN + "file")
    project.write_file("settings.py", f"KEY = '{TOKEN}module'")
    source = f"""import os, sys, recell
sys.path.append(os.getcwd())
import settings
KEYS = [open('.key').read(), settings.KEY, os.environ['API_TOKEN'][::-1], sys.argv[1], *range(100_000)]
os.chdir('/')
@recell.task
def fetch(index):
    keys = [*list(KEYS)[:4], '{TOKEN}literal']
    raise PermissionError(keys)
fetch.submit(0).result()
open({str(project.directory / "finished")!r}, 'w').close()"""
    project.write_file("model.py", source)
    project.run_python("model.py", TOKEN + "argument", exit_code=1)
    content = read_failure_files(project)
    assert TOKEN.encode() not in content and TOKEN[::-1].encode() not in content
    assert len(content) < 20_000  # So it has no encoded or encrypted copy of KEYS either.
    assert "had 1 script argument(s)" in run_debugger(project, "", "model", exit_code=2)
    arguments = ["model", "--arguments", TOKEN + "argument"]
    keys = [
        TOKEN + "file",
        TOKEN + "module",
        (TOKEN + "variable")[::-1],
        TOKEN + "argument",
        TOKEN + "literal",
    ]
    text = run_debugger(project, "p keys\n", *arguments)
    assert f"(Pdb) {keys}" in text and "no longer" not in text and "KeyboardInterrupt" not in text

    project.write_file(".key", "other")
    text = run_debugger(project, "p keys[0]\n", *arguments)
    assert "(Pdb) 'other'" in text and "no longer makes that call" in text
    assert not (project.directory / "finished").exists()
    project.write_file("model.py", source.replace("raise PermissionError(keys)", "pass"))
    assert "did not submit the failed call" in run_debugger(project, "", *arguments)


def test_repeated_run_has_the_failed_cells_and_parameters_and_leaves_the_history(project):
    cells = [
        "import recell\n@recell.task\ndef invert(value):\n    return 1 / (value - offset)",
        "results = invert.map(range(5)).result(errors='return')",
        "COUNT('later')",
    ]
    project.run(cells, "-p", "offset", "3")
    history = [project.run_command(name, project.name).stdout for name in ("log", "profile")]
    project.write_notebook(["edited = True"])
    assert "(Pdb) (3, 3)\n" in run_debugger(project, "p value, offset\n", project.name)
    assert project.take_counts() == ([3], {})
    assert [project.run_command(name, project.name).stdout for name in ("log", "profile")] == history


def test_task_is_repeated_with_the_options_of_its_libraries(project):
    cells = [
        "import recell, xarray as xr\nxr.set_options(arithmetic_join='exact');",
        "@recell.task\ndef add(start):\n"
        "    return xr.DataArray([1], {'x': [0]}) + xr.DataArray([1], {'x': [start]})\n"
        "add.submit(1).result()",
    ]
    project.run(cells, exit_code=1)
    assert "(Pdb)" in run_debugger(project, "", project.name)


READING_TASK = """import os, sys, time, recell
@recell.task
def invert(path):
    value = int(open(path).read())
    return 1 / value
"""


def test_script_is_repeated_from_its_initial_directory_until_the_failed_one_of_equal_calls(project):
    source = f"""{READING_TASK}
os.chdir('work')
for text in ('1', '0'):
    with open('value.txt', 'w') as file:
        file.write(text)
    invert.submit('value.txt').result()"""
    (project.directory / "work").mkdir()
    project.run_python(project.write_file("model.py", source), exit_code=1)
    text = run_debugger(project, "p value\n", "model")
    assert "(Pdb) 0\n" in text and "no longer" not in text


def test_repeated_script_cannot_take_its_missing_input_for_an_empty_one(project):
    source = (
        f"{READING_TASK}text = sys.stdin.read()\nopen('copy', 'w').write(text)\ninvert.submit('').result()"
    )
    project.run_python(project.write_file("model.py", source), exit_code=1)
    path = project.write_file("copy", "piped input")
    assert "Bad file descriptor" in run_debugger(project, "", "model")
    assert path.read_text() == "piped input"


def test_notebook_is_repeated_with_a_relative_module_path_and_a_long_temporary_directory(project):
    (directory := project.root / ("x" * 100)).mkdir()
    project.notebook_path = project.write_file("notebooks/value.txt", "0").with_name("analysis.ipynb")
    project.environment["PYTHONPATH"] = project.write_file("modules/settings.py", "").parent.name
    project.run([READING_TASK, "import settings\ninvert.submit('value.txt').result()"], exit_code=1)
    project.environment["TMPDIR"] = str(directory)
    assert "(Pdb) 0\n" in run_debugger(project, "p value\n", project.name)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP], ids=lambda number: number.name)
def test_terminated_command_ends_the_repeated_run(project, number):
    source = f"""{READING_TASK}
if os.path.exists('waits'):
    print(os.getpid(), flush=True)
    time.sleep(100)
invert.submit('').result()"""
    project.run_python(project.write_file("model.py", source), exit_code=1)
    project.write_file("waits", "")
    with project.start_command("debug", "model") as process:
        script = psutil.Process(int(next(line for line in process.stderr if line.strip().isdecimal())))
        process.send_signal(number)
        assert process.wait(60) == 128 + number
    assert not script.is_running()

"""The notebook subcommands and `load_checkpoint`."""

import gzip
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.notebook_format import nbformat
from tests.support.notebooks import Project, build_notebook


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def run_json(project, *arguments):
    return json.loads(project.run_command(*arguments, "--json").stdout)


def test_unchanged_run_imports_no_library_and_commits_the_same_checkpoint(project):
    first = project.run(["import numpy as np", "x = np.arange(3)\nx", "", "# only a comment"])
    original = project.notebook_path.read_bytes()
    arguments = ("-X", "importtime", "-m", "recell", "run", project.notebook_path, "--name", project.name)
    process = project.run_python(*arguments, "-o", "results/output.ipynb")
    imported = {line.rpartition("|")[2].strip() for line in process.stderr.splitlines()}
    assert imported.isdisjoint(
        {"numpy", "IPython", "nbformat", "recell.fingerprint.values", "recell.notebook.planner"}
    )
    assert process.stdout == "array([0, 1, 2])\n"
    assert run_json(project, "show", project.name)["checkpoint"] == first.report["checkpoint"]
    assert project.notebook_path.read_bytes() == original
    nbformat.validate(nbformat.read(project.directory / "results/output.ipynb", 4))


def test_parameters_are_injected_after_the_tagged_cell(project):
    project.write_notebook(["limit = 1; label = ''", "print(limit)", "print(repr(label))"])
    notebook = json.loads(project.notebook_path.read_text())
    notebook["cells"][0]["metadata"]["tags"] = ["parameters"]
    project.notebook_path.write_text(json.dumps(notebook))
    project.run()
    result = project.run(None, "-p", "limit", "-2.5")
    assert result.texts == ["", "", "-2.5\n", "''\n"]
    assert result.statuses == ["restored", "executed", "executed", "restored"]


def test_plan_executes_nothing_and_follows_the_edit(project):
    cells = ["a = 1", "b = open('b.txt').read()", "c = a + 1", "print(c)", "open('out.txt', 'w').write('x')"]
    project.write_file("b.txt", "1")
    project.run(cells)
    (project.directory / "out.txt").unlink()
    project.write_file("b.txt", "2")
    project.write_notebook(["a = 2", *cells[1:]])
    plan = run_json(project, "plan", project.notebook_path, "--name", project.name)["cells"]
    assert [cell["status"] for cell in plan] == ["execute", "execute", "uncertain", "uncertain", "restore"]
    assert [cell["reason"] for cell in plan[1:3]] == ["b.txt content", "depends on a of cell 1"]
    assert project.take_counts()[0] == []
    assert not (project.directory / "out.txt").exists()


@pytest.mark.parametrize("edit", ["options['limit'] = 2", "alias.update(limit=2)", "set_limit(scale)"])
def test_plan_expects_a_new_cell_to_mutate_what_it_reads(project, edit):
    setup = "alias = options = {'limit': 1}\nscale = 2\ndef set_limit(limit): options['limit'] = limit"
    readers = ["print(options['limit'])", "print(scale)"]
    project.run([setup, *readers])
    project.write_notebook([setup, edit, *readers])
    plan = run_json(project, "plan", project.notebook_path, "--name", project.name)["cells"]
    assert [cell["status"] for cell in plan] == ["restore", "execute", "uncertain", "restore"]


def test_history_commands_and_load_checkpoint(project):
    first = project.run(["limit = 1", "def scale(x): return x * limit"]).report["checkpoint"]
    second = project.run(["limit = 2", "def scale(x): return x * limit", "extra = []"]).report["checkpoint"]
    assert project.name in [item["name"] for item in run_json(project, "list")["notebooks"]]
    assert [item["checkpoint"] for item in run_json(project, "log", project.name)["checkpoints"]] == [
        second,
        first,
    ]
    differences = run_json(project, "diff", f"{project.name}@{first[:8]}", project.name)
    assert differences["variables"] == {"extra": "added", "limit": "1 -> 2"}
    assert [cell["new_index"] for cell in differences["cells"]] == [1, 3]
    assert "+limit = 2" in project.run_command("diff", f"{project.name}~1", project.name).stdout
    assert "writes: limit" in project.run_command("show", project.name, "--cell", "1").stdout
    script = (
        f"import recell\nstate = recell.load_checkpoint({project.name!r})\n"
        f"print(list(state), state['scale'](4))"
    )
    assert project.run_python("-c", script).stdout == "['limit', 'scale', 'extra'] 8\n"


def test_invalidate_recomputes_a_cell_its_tasks_and_their_dependants(project):
    task = "import os, recell\n@recell.task\ndef draw():\n    COUNT('task')\n    return os.urandom(8)"
    first = project.run([task, "ref = draw.submit()", "other = 1", "print(ref.result())"])
    project.run_command("invalidate", project.name, "--cell", "9", exit_code=2)
    project.run_command("invalidate", project.name, "--cell", "2")
    second = project.run()
    assert (second.executed, second.counts) == ([2, 4], {"task": 1})
    assert second.texts[3] != first.texts[3]
    assert "invalidated" in second.report["cells"][1]["task_groups"][0]["reason"]


def test_task_groups_say_what_changed(project):
    task = (
        "import recell\n@recell.task\ndef scale(path):\n"
        "    COUNT('task')\n    return open(path).read() * factor"
    )
    submit = "refs = scale.map(['a.txt', 'b.txt'])"
    for name in ("a.txt", "b.txt"):
        project.write_file(name, name)
    project.run([task, "factor = 1", submit])
    (group,) = project.run([task, "factor = 2", submit]).report["cells"][2]["task_groups"]
    assert (group["name"], group["executed"], group["reason"]) == ("scale", 2, "factor changed")
    project.write_file("b.txt", "new")
    (group,) = project.run().report["cells"][2]["task_groups"]
    assert (group["executed"], group["reused"], group["reason"]) == (1, 1, "b.txt content")


def test_loser_of_a_race_adopts_the_winners_cell(project):
    barrier = project.log_directory / "barrier"
    barrier.mkdir()
    draw = f"""import os, time
os.mkdir(os.path.join({str(barrier)!r}, str(os.getpid())))
while len(os.listdir({str(barrier)!r})) < 2:
    time.sleep(0.01)
values.append(os.urandom(8).hex())
print(values, open('out.txt', 'w').write(values[0]))"""
    project.write_notebook(["values = []", draw, "print(values)"])
    projects = [project, project.copy_for_colleague()]
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(Project.run, projects)
    assert first.texts == second.texts
    assert first.report["checkpoint"] == second.report["checkpoint"]
    assert all((item.directory / "out.txt").read_text() in first.texts[2] for item in projects)


@pytest.mark.parametrize("source", ["x = (", "raise SystemExit(3)", "%no_such_magic", "input()", "x = 1 / 0"])
def test_failed_cell_ends_the_run_and_earlier_cells_stay_committed(project, source):
    result = project.run(["x = 1", source, "x = 2"], exit_code=1)
    assert result.statuses == ["executed", "failed", "skipped"]
    assert run_json(project, "show", project.name)["variables"]["x"]["preview"] == "1"


def test_traceback_has_no_frames_of_the_engine(project):
    task = "import recell\n@recell.task\ndef divide(x):\n    return x / 0"
    stderr = project.run([task, "divide.submit(1).result()"], exit_code=1).process.stderr
    assert "return x / 0" in stderr
    assert "recell/client" not in stderr


@pytest.mark.parametrize("command", ["log", "show"])
def test_unknown_name_is_bad_input(project, command):
    assert "no notebook named 'absent'" in project.run_command(command, "absent", exit_code=2).stderr


@pytest.mark.parametrize(
    "options", [["--report", "analysis.ipynb"], ["-o", "a", "--report", "a"], ["--name", "a~1"]]
)
def test_conflicting_option_is_refused_before_the_run(project, options):
    project.write_notebook(["x = 1"])
    original = project.notebook_path.read_bytes()
    project.run_command("run", project.notebook_path, *options, exit_code=2)
    assert project.notebook_path.read_bytes() == original


def test_interrupt_ends_the_run_and_keeps_earlier_cells(project):
    result = project.run(["x = 1", "import signal; signal.raise_signal(signal.SIGINT)"], exit_code=1)
    assert "stay saved" in result.process.stderr
    project.check(["x = 1", "x"], executed=[2])


@pytest.mark.parametrize("source", ["x = (", "if x:\n    x\n  x"])
def test_expected_syntax_error_does_not_end_the_run(project, source):
    notebook = build_notebook(["x = 1", source, "print(x)"])
    notebook["cells"][1]["metadata"] = {"tags": ["raises-exception"]}
    project.notebook_path.write_text(json.dumps(notebook))
    result = project.run()
    assert result.outputs[1][0]["output_type"] == "error"
    assert result.texts[2] == "1\n"


def test_exit_handler_of_a_cell_sees_the_variables(project):
    register = "atexit.register(lambda: pathlib.Path('rows.txt').write_text(str(rows)));"
    project.run([f"import atexit, pathlib\nrows = []\n{register}", "rows.append(1)"])
    assert (project.directory / "rows.txt").read_text() == "[1]"


def test_exit_flushes_the_files_and_runs_the_exit_handlers_of_modules(project):
    log_path, marker_path = project.log_directory / "log", project.log_directory / "marker"
    project.write_file("marker.py", f"import atexit, os\natexit.register(os.mkdir, {str(marker_path)!r})")
    project.run(["import marker"])
    assert marker_path.exists()
    project.write_file(
        "log.py", f"import gzip\nfile = gzip.open({str(log_path)!r}, 'wt')\nfile.write('buffered')"
    )
    project.run(["import log", "import pandas"])  # A large import freezes the existing objects.
    assert gzip.decompress(log_path.read_bytes()) == b"buffered"


def test_run_inside_another_program_is_refused_by_name(project):
    project.write_notebook(["x = 1"])
    source = "from recell.cli.main import main; main(['run', 'analysis.ipynb'])"
    assert "as a subprocess" in project.run_python("-c", source, exit_code=2).stderr

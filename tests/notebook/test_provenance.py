"""`recell why`, `uses`, `sweep`, the parameters in `log`, and `diff --values`."""

import json
import shutil

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from recell.notebook.reporting.array_differences import compare_variable
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project, build_notebook

ANALYSIS = [
    "import os, numpy as np, recell",
    "load = recell.task(lambda path: float(open(path).read()))\n"
    "values = np.array(load.map(['data/a.txt', 'data/b.txt']).result())",
    "open('notes.out', 'w').write(open('notes.txt').read());",
    "open('scaled.txt', 'w').write(str(values.sum() * scale));",
    "os.makedirs('store', exist_ok=True)\n"
    "for name in ('total.txt', 'store/0', 'store/1'):\n"
    "    open(name, 'w').write(open('scaled.txt').read() + name)",
]


@pytest.fixture
def project(cluster, tmp_path):
    """The content of its files occurs in no other test."""
    project = Project(tmp_path)
    number = int(project.name[-8:], 16)
    for name, text in (("data/a.txt", number), ("data/b.txt", number + 1), ("notes.txt", project.name)):
        project.write_file(name, str(text))
    return project


def run_json(project, *arguments, exit_code=0):
    return json.loads(project.run_command(*arguments, "--json", exit_code=exit_code).stdout)


def test_why_finds_the_run_of_a_renamed_output_by_its_content(project):
    first = project.run(ANALYSIS, "-p", "scale", "2").report["checkpoint"]
    shutil.copy(project.directory / "total.txt", project.directory / "figure 1.txt")
    second = project.run(ANALYSIS, "-p", "scale", "3").report["checkpoint"]
    origin = run_json(project, "why", "figure 1.txt")
    assert (origin["checkpoint"], origin["parameters"], origin["paths"]) == (
        first,
        {"scale": "2"},
        ["total.txt"],
    )
    assert [cell["index"] for cell in origin["cells"]] == [1, 2, 3, 5, 6]
    assert [cell["index"] for cell in origin["cells"] if cell["is_writer"]] == [6]
    assert list(origin["inputs"]) == ["data/a.txt", "data/b.txt"]
    assert origin["versions"]["numpy"] == np.__version__
    text = project.run_command("why", "total.txt").stdout
    assert second[:12] in text and "scale = 3" in text and "parameters: scale=3" in text

    project.write_file("store/1", "edited")
    origin = run_json(project, "why", "store")
    assert (origin["checkpoint"], origin["equal_file_count"], origin["hashed_file_count"]) == (second, 1, 2)
    project.write_file("total.txt", project.name + " edited")
    assert "last wrote other content" in project.run_command("why", "total.txt", exit_code=1).stderr
    (project.directory / "total.txt").unlink()
    assert run_json(project, "why", "total.txt", "--name", project.name)["checkpoint"] == second
    assert "No committed run wrote" in project.run_command("why", "data/a.txt", exit_code=1).stderr


def test_uses_follows_an_input_into_other_notebooks_and_earlier_runs(project, tmp_path):
    project.run(ANALYSIS, "-p", "scale", "2")
    reader, unrelated = Project(tmp_path, "reader"), Project(tmp_path, "unrelated")
    reader.run(
        ["text = open('../project/total.txt').read()", "open('paper.txt', 'w').write(text + '!')", "1"]
    )
    reader.run(["1"])
    unrelated.run(["open('other.txt', 'w').write(open('../project/notes.out').read())"])

    def list_runs(path):
        names = (project.name, reader.name, unrelated.name)
        runs = (run for run in run_json(project, "uses", path)["runs"] if run["name"] in names)
        return [[run[key] for key in ("name", "is_last", "inputs", "cells", "outputs")] for run in runs]

    outputs = ["scaled.txt", "store/0", "store/1", "total.txt"]
    shutil.move(project.directory / "data/a.txt", tmp_path / "retracted.txt")
    for path, inputs in (
        (tmp_path / "retracted.txt", {"data/a.txt": "content"}),
        ("data/a.txt", {"data/a.txt": "path"}),
        ("data", {"data/a.txt": "path", "data/b.txt": "path"}),
    ):
        assert list_runs(path) == [
            [reader.name, False, {"../project/total.txt": "derived"}, [1, 2], ["paper.txt"]],
            [project.name, True, inputs, [3, 5, 6], outputs],
        ]
    assert "not its last run" in project.run_command("uses", tmp_path / "retracted.txt").stdout
    assert project.run_command("uses", "data/c.txt", "--name", project.name).stdout.startswith("None of 1 ")


def test_sweep_runs_variants_at_once_and_log_lists_them(project):
    meeting = """import glob, time
open(f'../logs/started-{limit}', 'w').close()
while limit != 28 and len(glob.glob('../logs/started-*')) < 4:
    time.sleep(0.02)
total = base // (30 - limit)"""
    project.write_notebook(["COUNT('upstream'); base = 60", meeting])
    project.environment = {"MPLCONFIGDIR": str(project.log_directory)}  # As in `run_concurrent_sweep`.
    arguments = ["sweep", project.notebook_path, "--name", project.name, "-p", "limit", "28,29,30,31"]
    process = project.run_command(*arguments, exit_code=1)
    rows = [line.split() for line in process.stdout.splitlines()]
    assert [row[:-1] for row in rows] == [
        ["limit", "total", "STATUS"],
        ["28", "30", "complete"],
        ["29", "60", "complete"],
        ["30", "failed"],
        ["31", "-60", "complete"],
    ]
    assert "ZeroDivisionError" in process.stderr and project.take_counts()[1] == {"upstream": 1}
    runs = run_json(project, "log", project.name, "--show", "total")["checkpoints"]
    assert {run["parameters"]["limit"]: (run["status"], run["variables"]["total"]) for run in runs} == {
        "28": ("complete", "30"),
        "29": ("complete", "60"),
        "30": ("failed", None),
        "31": ("complete", "-60"),
    }
    assert "complete  limit=28" in project.run_command("log", project.name).stdout
    assert "no run of" in project.run_command("log", project.name, "--show", "x", exit_code=2).stderr
    assert "empty value" in project.run_command(*arguments[:-1], "1,,2", exit_code=2).stderr
    assert "no variant has" in project.run_command(*arguments[:-1], "28", "--show", "x", exit_code=2).stderr


def run_concurrent_sweep(project, *options):
    """The test's log is ignored as a cache directory, since RECELL_IGNORE_PATHS serializes variants."""
    project.environment = {"MPLCONFIGDIR": str(project.log_directory)}
    options = ["--name", project.name, "--show", "value", "--json", "--jobs", "4", *options]
    process = project.run_command("sweep", project.notebook_path, *options, exit_code=None)
    return [item["variables"]["value"] for item in json.loads(process.stdout)["variants"]], process.stderr


@pytest.mark.parametrize(
    ("cells", "expected", "is_concurrent"),
    [
        (
            ["open('mask', 'w').write('1')", "value = open(f'out/{limit}', 'w').write(open('mask').read())"],
            "1111",
            True,
        ),
        (
            ["shutil.rmtree('out'); os.mkdir('out')", "open(f'out/{limit}', 'w').write('1')", "value = 1"],
            "1111",
            False,
        ),
        (["open(f'out/{limit}', 'w').write('1')", "value = len(os.listdir('out'))"], "1234", False),
        (
            ["value = os.path.exists(f'out/{limit - 1}') + open(f'out/{limit}', 'w').write('1')"],
            "1222",
            False,
        ),
        (
            ["open('f', 'w').write('1')", "open('f', 'w').write('2')", "value = int(open('f').read())"],
            "2222",
            False,
        ),
    ],
    ids=["disjoint paths", "cleared tree", "listing", "probe", "two shared writers"],
)
def test_sweep_runs_variants_at_once_only_if_their_paths_are_disjoint(
    project, cells, expected, is_concurrent
):
    (project.directory / "out").mkdir()
    project.write_notebook(["import os, shutil", *cells])
    values, stderr = run_concurrent_sweep(project, "-p", "limit", "1,2,3,4")
    assert (values, "one at a time" not in stderr) == (list(expected), is_concurrent)


@pytest.mark.parametrize("first_writer", [1, 2], ids=["seen in advance", "seen afterwards"])
def test_sweep_gives_each_variant_its_own_version_of_a_shared_file(project, first_writer):
    project.write_notebook(
        [
            f"import time\npath = 'shared.txt' if limit >= {first_writer} else '../logs/first.txt'\n"
            "open(path, 'w').write(str(limit));",
            "time.sleep(0.5 * (limit == 2))",
            "value = int(open(path).read()) + 0 * limit",
        ]
    )
    values, stderr = run_concurrent_sweep(project, "-p", "limit", "1,2,3,4")
    assert values == list("1234")
    assert "overwrite shared.txt" in stderr and ("raced" in stderr) == (first_writer == 2)
    assert (project.directory / "shared.txt").read_text() == "4"


def test_diff_says_how_far_arrays_differ(project):
    for limit in (1, 3):
        project.run(["import numpy as np", f"clipped = np.arange(10.0).clip({limit})"])
    revisions = f"{project.name}~1", project.name
    assert "--values" in project.run_command("diff", *revisions).stderr
    text = project.run_command("diff", *revisions, "--values").stdout
    assert "array clipped: 3 of 10 values differ, by at most 2 and 1.67 on average\n" in text


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        (
            np.uint8([0, 5]),
            np.uint8([255, 5]),
            {"x": "1 of 2 values differ, by at most 255 and 255 on average"},
        ),
        (
            np.array([np.nan, 1]),
            np.array([np.nan, np.nan]),
            {"x": "1 of 2 values differ; 1 are missing on one side"},
        ),
        (
            np.ma.array([1, 2], mask=[1, 0]),
            np.ma.array([7, 2], mask=[1, 0]),
            {"x": "equal values; only metadata differs"},
        ),
        (np.zeros(2), np.zeros(3), {"x": "shape (2,) -> (3,)"}),
        (
            pd.DataFrame({"a": ["u", None], "b": [1, 2], "c": 0}),
            pd.DataFrame({"a": ["v", None], "b": [1, 2], "d": 0}),
            {"x['a']": "1 of 2 values differ", "x['c']": "removed", "x['d']": "added"},
        ),
        (
            xr.Dataset({"t": ("time", [1, 2])}, {"time": [0, 1]}),
            xr.Dataset({"t": ("time", [1, 2])}, {"time": [1, 2]}),
            {"x['t']": "0 of 2 values differ; the labels differ, and values were compared by position"},
        ),
        (xr.DataArray([1]).chunk(), xr.DataArray([2]).chunk(), {"x": "not compared: it is lazy"}),
    ],
)
def test_array_difference(old, new, expected):
    differences = compare_variable("x", {"x": old}, {"x": new})
    assert {label: item.describe() for label, item in differences.items()} == expected


def test_why_numbers_the_cells_of_a_kernel_as_its_notebook_does(project):
    cells = [f"text = {project.name!r}", "unused = 1", "open('kernel.txt', 'w').write(text)"]
    path = project.write_file(f"{project.name[-8:]}.ipynb", json.dumps(build_notebook(cells)))
    with start_kernel(project.directory, project.environment | {"JPY_SESSION_NAME": str(path)}) as kernel:
        for source in ("scratch = 0", *cells):
            kernel.execute_cell(source)
        kernel.execute_cell("%recell status")  # It waits for the commit.
    assert [cell["index"] for cell in run_json(project, "why", "kernel.txt")["cells"]] == [1, 3]


def list_dependent_outputs(project, path):
    runs = run_json(project, "uses", path)["runs"]
    return {output for run in runs if run["name"] == project.name for output in run["outputs"]}


def test_files_that_were_updated_in_place_are_outputs(project):
    cells = [
        "import recell, sqlite3",
        "text = open('notes.txt').read()",
        "open('rows.csv', 'a').write(text + '1');",
        "open('rows.csv', 'a').write('2');",
        "open('copy.csv', 'w').write(open('rows.csv').read() + '3');",
        "recell.task(lambda text: open('task.csv', 'a').write(text + '4')).submit(text).result();",
        "with sqlite3.connect('table.db') as connection:\n"
        "    connection.execute('create table names as select ?', [text])\n"
        "connection.close(); del connection",
        "open('unrelated.csv', 'a').write('5');",
    ]
    project.run(cells)
    assert list_dependent_outputs(project, "notes.txt") == {"rows.csv", "copy.csv", "task.csv", "table.db"}
    for path, indices in (("rows.csv", [2, 3, 4]), ("copy.csv", [2, 3, 4, 5])):
        origin = run_json(project, "why", path, "--name", project.name)
        assert ([cell["index"] for cell in origin["cells"]], list(origin["inputs"])) == (
            indices,
            ["notes.txt"],
        )
    assert "in place" in project.run_command("why", "table.db", "--name", project.name).stdout


def test_inputs_of_volatile_tasks_are_recorded(project):
    project.run(
        [
            "import recell\nread_text = recell.task(cache=False)(lambda path: open(path).read())",
            "open('direct.txt', 'w').write(read_text.submit('notes.txt').result() + '1');",
            "read_nested = recell.task(lambda path: read_text.submit(path).result())\n"
            "open('nested.txt', 'w').write(read_nested.submit('notes.txt').result() + '2');",
            "open('unrelated.txt', 'w').write(read_text.submit('data/a.txt').result() + '3');",
        ]
    )
    assert list_dependent_outputs(project, "notes.txt") == {"direct.txt", "nested.txt"}
    assert list(run_json(project, "why", "nested.txt")["inputs"]) == ["notes.txt"]


def test_uses_follows_an_output_through_a_link_but_not_an_equal_marker(project, tmp_path):
    writer = Project(tmp_path, "writer")
    writer.run(
        [
            "open('v1.txt', 'w').write(open('../project/notes.txt').read() + '1')\n"
            "import os; os.makedirs('a.zarr'); open('done', 'w').close()\n"
            "for name in ('zarr.json', '0'): open(f'a.zarr/{name}', 'w').write(name * 40)"
        ]
    )
    (project.directory / "latest.txt").symlink_to(writer.directory / "v1.txt")
    project.write_file("b.zarr/0", "0" * 40)
    project.write_file("empty.txt", "")
    project.run(
        [
            "open('paper.txt', 'w').write(open('latest.txt').read() + '2');",
            "open('unrelated.txt', 'w').write(open('empty.txt').read() + open('b.zarr/0').read() + '3');",
        ]
    )
    assert list_dependent_outputs(project, "notes.txt") == {"paper.txt"}
    assert "No committed run wrote" in project.run_command("why", "empty.txt", exit_code=1).stderr


@pytest.mark.parametrize(
    "source",
    [
        "open('shared.txt', 'a').write(f' {limit}')\ntime.sleep(0.5 * (limit == 3))\n"
        "value = int(open('shared.txt').read().split()[-1])",
        "assert limit > 2\ntime.sleep(limit == 4)\n"
        "open('shared.txt', 'w').write(str(limit))\ntime.sleep(2 * (limit == 3))\n"
        "value = int(open('shared.txt').read())\nassert value == limit == 3",
    ],
    ids=["append", "write in a failing cell"],
)
def test_sweep_does_not_race_for_a_file_that_no_effect_shows(project, source):
    project.write_notebook(["import time", source])
    values, _ = run_concurrent_sweep(project, "-p", "limit", "1,2,3,4")
    assert values == ([None, None, "3", None] if "assert" in source else list("1234"))


def create_writing_task(project):
    """Return the name of an input that no other test has, and the source of a task that reads it."""
    name = project.write_file(f"{project.root.name}.txt", project.name * 2).name
    body = f"open('out.txt', 'w').write(open({name!r}).read() + '1')"
    return name, f"import recell\nrecell.task(lambda: {body}).submit().result()"


@pytest.mark.parametrize("is_script", [True, False], ids=["script", "failed cell"])
def test_task_outside_a_checkpoint_is_found(project, is_script):
    name, source = create_writing_task(project)
    if is_script:
        project.run_python(project.write_file("model.py", source))
    else:
        project.run(["1", source + "\n1 / 0"], exit_code=1)
    project.run(["open('report.txt', 'w').write(open('out.txt').read() + '2');"])
    answer = run_json(project, "uses", name)
    assert answer["tasks"] == {"task_count": 1, "inputs": {name: "content"}, "outputs": ["out.txt"]}
    assert [run["outputs"] for run in answer["runs"]] == [["report.txt"]]
    shutil.copy(project.directory / "out.txt", project.directory / "copy.txt")
    text = project.run_command("why", "copy.txt").stdout
    assert "1 saved task(s) of a script" in text and "wrote out.txt" in text and f"inputs: {name}" in text
    process = project.run_command("why", "out.txt", "--name", project.name, exit_code=1)
    assert "because of --name" in process.stderr


def test_task_of_a_checkpoint_is_listed_only_with_its_run(project):
    name, source = create_writing_task(project)
    project.run([source])
    process = project.run_command("uses", name)
    assert "dependent outputs: out.txt" in process.stdout and "saved task" not in process.stdout
    assert "Not searched: the code of scripts" in process.stderr and "partition" not in process.stderr

"""`recell verify` accepts what a fresh execution reproduces, names what it does not, and changes nothing."""

import json
import shutil

import pytest

from tests.support.notebooks import Project

pytestmark = pytest.mark.usefixtures("cluster")

READ_FACTOR = "int(open('../logs/factor').read())"

REPRODUCIBLE_NOTEBOOKS = {
    "values and figures": [
        "import numpy as np, pandas as pd, matplotlib.pyplot as plt\nx = np.arange(5.0)",
        "",
        "frame = pd.DataFrame({'x': x})\nframe",
        "plt.plot(x)\nplt.savefig('x.png')\nobject()",
        "%%time\nitems = (item for item in x)",
        "print(next(items), list(set('abcdefgh')))",
    ],
    "files of cells": [
        "import os, shutil, sqlite3\nfrom pathlib import Path\nPath('a.txt').write_text('a')",
        "with open('a.txt', 'a') as f: f.write('b')\nwith open('history', 'a') as f: f.write('run')",
        "with open('a.txt', 'r+') as f: f.write('c')\nprint(Path('a.txt').read_text())",
        "os.makedirs('out', exist_ok=True)\nos.rename('a.txt', 'out/b.txt')\n"
        "os.chmod('history', 0o600)\nos.utime('history')",
        "!cp out/b.txt out/c.txt\nprint(sorted(os.listdir('out')))\nos.remove('out/b.txt')",
        "Path('db').unlink(missing_ok=True)\ndb = sqlite3.connect('db')\ndb.execute('create table t(x)');",
        "db.execute('insert into t values (1)')\ndb.commit()\n"
        "print(db.execute('select * from t').fetchall())",
    ],
    "files of tasks": [
        "import os, recell\nfrom pathlib import Path\nPath('input').write_text('1')\n"
        "Path('log').write_text('')",
        "@recell.task\ndef write(i):\n"
        "    Path(f'out{i}').write_text(Path('input').read_text() * i)\n    return i\n"
        "@recell.task\ndef consume(i):\n    text = Path(f'out{i}').read_text()\n    os.remove(f'out{i}')\n"
        "    return text\n"
        "@recell.task\ndef append(i):\n    with open('log', 'a') as f: f.write(str(i))",
        "write.map(range(4)).result()",
        "print(consume.map(range(3)).result(), Path('out3').read_text())\nPath('input').write_text('2')",
        "append.map(range(4)).result()\nprint(sorted(Path('log').read_text()))",
    ],
    "nested tasks": [
        "import recell\nfrom pathlib import Path\n@recell.task\ndef inner(i):\n"
        "    return Path(f'n{i}').write_text('x')\n"
        "@recell.task\ndef outer():\n    return inner.map(range(2)).result()",
        "outer.submit().result()",
        "Path('n0').write_text('later')",
    ],
    "xarray": [
        "import numpy as np, xarray as xr\n"
        "ds = xr.Dataset({'t': (('x', 'y'), np.arange(600.0).reshape(20, 30))})\nds",
        "ds.to_netcdf('a.nc')",
        "lazy = xr.open_dataset('a.nc', chunks={'x': 5})\nanomaly = lazy - lazy.mean('x')\nanomaly",
        "anomaly.to_zarr('a.zarr', mode='w')\nanomaly.to_netcdf('b.nc')",
        "ds.rename(t='u').to_netcdf('b.nc', mode='a')",
        "stored = xr.open_zarr('a.zarr')",
        "print(float((stored.t**2).sum()), list(xr.load_dataset('b.nc')))",
    ],
}

VARYING_NOTEBOOKS = {
    "randomness": [
        "import numpy as np, recell\nx = np.random.default_rng().random(3)\nnp.save('x.npy', x)",
        "@recell.task\ndef draw(i):\n    return np.random.default_rng().random()\nrefs = draw.map(range(3))",
        "print(x.sum(), np.load('x.npy'), refs.result())",
    ],
    "clock": [
        "import datetime, time, recell, tempfile\nyear = datetime.datetime.now().year\nstart = time.time()\n"
        "with tempfile.TemporaryDirectory() as path: open(path + '/a', 'w').close()",
        "print(round(time.time() - start, -1))\nopen(time.strftime('%H%M%S.txt'), 'w').close()\n"
        "@recell.task\ndef get_time():\n    return time.time()\nnow = get_time.submit().result()",
        "print(year, start, now)",
    ],
}

STALE_CELLS = {
    "variable y": f"import time\nprint(time.time())\ny = {READ_FACTOR}",
    "variable z": f"import random\nnoise = random.random()\nz = {READ_FACTOR}",
    "output stdout": f"import time\nprint(time.time())\nprint({READ_FACTOR})",
    "output text/plain": f"import time\n{{'seconds': time.time(), 'model': 'ab'[{READ_FACTOR} - 2]}}",
    "figure image/png": f"import matplotlib.pyplot as plt\nplt.plot([0, {READ_FACTOR}]);",
    "file out.txt": f"from pathlib import Path\nPath('out.txt').write_text(str({READ_FACTOR}))",
    "task scale": f"import recell\n@recell.task\ndef scale(i):\n    COUNT('task')\n"
    f"    return i * {READ_FACTOR}\n"
    "refs = scale.map(range(3))",
    "task dask": f"import dask\ndef scale(i):\n    COUNT('task')\n    return i * {READ_FACTOR}\n"
    "total = dask.delayed(scale)(3).compute()",
    "outcome ": f"assert {READ_FACTOR} == 2",
}


PARTLY_VARYING_CELLS = {
    "list": f"import random\nvalues = [random.random(), {READ_FACTOR}]",
    "array": f"import numpy as np, random\nvalues = np.array([random.random(), {READ_FACTOR}])",
    "table": "import pandas as pd, random\n"
    f"values = pd.DataFrame(dict(name=['a'], noise=random.random(), factor={READ_FACTOR}))",
    "task": f"import random, recell\n@recell.task\ndef values():\n    return random.random(), {READ_FACTOR}\n"
    "values.submit().result();",
    "file": f"import pathlib, time\npathlib.Path('values').write_text(str([time.time(), {READ_FACTOR}]));",
}


def capture_state(project):
    paths = [path for path in project.directory.rglob("*") if "__pycache__" not in path.parts]
    files = {path: (path.stat().st_ctime_ns, path.is_file() and path.read_bytes()) for path in paths}
    return files, project.run_command("log", project.name, "--json").stdout


def verify_project(project, *arguments, exit_code=0):
    """Return the JSON report, and assert that no file or checkpoint changed."""
    expected_state = capture_state(project)
    options = ["--name", project.name, "--json", *arguments]
    process = project.run_command("verify", project.notebook_path, *options, exit_code=exit_code)
    assert capture_state(project) == expected_state
    assert process.stdout, process.stderr
    return json.loads(process.stdout)


def list_differing_cells(report):
    return [cell["index"] for cell in report["cells"] if cell["differences"]]


@pytest.mark.parametrize("name", REPRODUCIBLE_NOTEBOOKS)
def test_reproducible_notebook_has_no_difference(tmp_path, name):
    project, cells = Project(tmp_path), REPRODUCIBLE_NOTEBOOKS[name]
    project.run(cells)
    report = verify_project(project, "--sample", "1")
    assert list_differing_cells(report) == [], report
    assert project.take_counts()[0] == list(range(1, len(cells) + 1))
    assert all(cell["executed_task_count"] == cell["task_count"] for cell in report["cells"])

    for path in set(project.directory.iterdir()) - {project.notebook_path}:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    assert list_differing_cells(verify_project(project, "--sample", "0.5")) == []


@pytest.mark.parametrize("name", VARYING_NOTEBOOKS)
def test_varying_items_are_explained_and_later_cells_stay_comparable(tmp_path, name):
    project = Project(tmp_path)
    project.run(VARYING_NOTEBOOKS[name])
    assert list_differing_cells(verify_project(project, exit_code=3)) == [1, 2]


def test_elements_that_repeat_by_chance_are_explained(tmp_path):
    source = """
import numpy as np, xarray as xr
draws = np.random.default_rng().random(20_000)
flags, gaps = (draws < 0.1).astype(int), xr.DataArray(np.where(draws < 0.1, np.nan, 1.5))
floors, padded = np.maximum(draws, 0.9), np.append(draws, [np.nan, 2])
"""
    project = Project(tmp_path)
    project.run([source])
    assert list_differing_cells(verify_project(project, exit_code=3)) == [1]


@pytest.mark.parametrize("name", PARTLY_VARYING_CELLS)
def test_item_with_a_varying_and_a_stale_part_is_inconclusive(tmp_path, name):
    project = Project(tmp_path)
    (project.log_directory / "factor").write_text("2")
    project.run([PARTLY_VARYING_CELLS[name]])
    (project.log_directory / "factor").write_text("3")
    report = verify_project(project, exit_code=3)
    assert (report["outcome"], report["is_verified"]) == ("inconclusive", False)
    assert {item["name"] for item in report["inconclusive"]} == {"values"}


@pytest.mark.parametrize(
    "source",
    ["start_time = time.time()", "with gzip.open('table.csv.gz', 'wt') as file: file.write('1')\ndel file"],
    ids=["timer", "gzip"],
)
def test_timer_and_gzip_timestamp_are_verified(tmp_path, request, source):
    project = Project(tmp_path)
    project.run(["import gzip, time", source, "time.sleep(1)"])
    request.applymarker(pytest.mark.xfail(strict=True, reason="an item that varies is inconclusive"))
    verify_project(project)


def test_varying_text_and_accepted_items_are_verified(tmp_path):
    project = Project(tmp_path)
    (project.log_directory / "factor").write_text("2")
    source = f"import time\nprint(time.time())\ntimes = {{'start': time.time()}}\nfactor = {READ_FACTOR}"
    project.run([source + "\nopen(f'{time.time()}.log', 'w').close()"])
    arguments = ["verify", project.notebook_path, "--name", project.name, "--accept", "times"]
    assert "--accept NAME for " in project.run_command(*arguments, exit_code=3).stdout
    arguments += ["--accept", "*.log", "--accept", "factor"]
    process = project.run_command(*arguments)
    assert "is verified" in process.stdout
    assert "--accept factor matches no item that varies" in process.stderr
    (project.log_directory / "factor").write_text("3")
    assert "variable factor differs" in project.run_command(*arguments, exit_code=1).stdout


@pytest.mark.parametrize("item", STALE_CELLS)
def test_stale_item_is_named_and_stays_saved(tmp_path, item):
    project = Project(tmp_path)
    (project.log_directory / "factor").write_text("2")
    first_run = project.run(["x = 1", STALE_CELLS[item]])
    (project.log_directory / "factor").write_text("3")
    difference = verify_project(project, exit_code=1)["first_difference"]
    assert difference["cell"] == 2
    assert f"{difference['kind']} {difference['name']}".startswith(item)
    second_run = project.run()
    assert (second_run.executed, second_run.outputs) == ([], first_run.outputs)


def test_sample_limits_the_tasks_except_those_whose_inputs_changed(tmp_path):
    project = Project(tmp_path)
    for index in range(10):
        project.write_file(f"{index}.txt", "a")
    definition = (
        "import recell\n@recell.task\ndef read(i):\n    COUNT('task')\n    return open(f'{i}.txt').read()"
    )
    project.run([definition, "texts = read.map(range(10)).result()"])
    verify_project(project, "--sample", "0.3")
    assert project.take_counts()[1] == {"task": 3}
    project.write_file("7.txt", "b")
    assert verify_project(project, "--sample", "0", exit_code=1)["first_difference"]["name"] == "read"
    assert project.take_counts()[1] == {"task": 2}
    assert project.run().counts == {"task": 1}


def test_edited_source_and_bad_usage(tmp_path):
    project = Project(tmp_path)
    project.run(["x = 1", "y = 2"])
    project.write_notebook(["x = 1", "y = 3"])
    arguments = ["verify", project.notebook_path, "--name", project.name]
    assert (
        "cell 2: source differs: saved 'y = 2', fresh 'y = 3'"
        in project.run_command(*arguments, exit_code=1).stdout
    )
    assert "--sample is nan" in project.run_command(*arguments, "--sample", "nan", exit_code=2).stderr
    assert "no notebook named" in project.run_command(*arguments[:3], "tester/absent", exit_code=2).stderr


def test_operation_that_a_sandbox_cannot_hold_fails_and_is_named(tmp_path):
    project = Project(tmp_path)
    project.run(["import os\nopen('a', 'w').close()\nos.symlink('a', 'link')"])
    assert "created the symbolic link" in verify_project(project, exit_code=1)["first_difference"]["fresh"]


def test_intermediate_that_is_written_only_if_absent_is_computed_again(tmp_path):
    project = Project(tmp_path)
    (project.log_directory / "factor").write_text("2")
    project.run(
        ["import os", f"if not os.path.exists('cache'): open('cache', 'w').write(str({READ_FACTOR}))"]
    )
    verify_project(project)
    (project.log_directory / "factor").write_text("3")
    assert verify_project(project, exit_code=1)["first_difference"]["name"] == "cache"


def test_cells_after_a_successful_exit_are_left_out(tmp_path):
    project = Project(tmp_path)
    project.run(["x = 1", "raise SystemExit(0)", "y = 2"])
    assert len(verify_project(project)["cells"]) == 2


def test_date_is_explained_although_both_fresh_executions_happen_on_one_day(tmp_path):
    """The changed factor stands for the days that have passed since the run."""
    project = Project(tmp_path)
    (project.log_directory / "factor").write_text("2")
    readings = ["datetime.date.today().year", "datetime.datetime.now().year", "int(time.strftime('%Y'))"]
    cells = [f"print({reading} + {READ_FACTOR})" for reading in readings]
    task = f"recell.task(lambda: {readings[1]} + {READ_FACTOR}).submit().result()"
    project.run(["import datetime, time, recell", *cells, task])
    (project.log_directory / "factor").write_text("3")
    assert list_differing_cells(verify_project(project, exit_code=3)) == [2, 3, 4, 5]


@pytest.mark.parametrize("write", ["save('cache')", "os.mkdir('cache'); save('cache/a')"])
def test_intermediate_that_an_earlier_run_wrote_is_computed_again(tmp_path, write):
    project = Project(tmp_path)
    definition = "import os\ndef save(path):\n    with open(path, 'w') as file: file.write(str(limit))"
    guard = f"if not os.path.exists('cache'):\n    print(label := 'computing')\n    {write}"
    project.run([definition, "limit = 1", guard])
    project.run([definition, "limit = 1", guard + "\nis_ready = True"])
    assert list_differing_cells(verify_project(project)) == []
    project.run([definition, "limit = 2", guard + "\nis_ready = True"])
    assert verify_project(project, exit_code=1)["first_difference"]["name"].startswith("cache")


@pytest.mark.parametrize("limits", [(1, 1), (1,)])
def test_intermediate_whose_guard_is_in_an_earlier_cell_is_computed_again(tmp_path, limits):
    project = Project(tmp_path)
    cells = [
        "import os, pathlib\nis_cached = os.path.exists('cache')",
        "if not is_cached:\n    pathlib.Path('cache').write_text(str(limit))",
        "print(open('cache').read())",
    ]
    for limit in limits:
        project.run([f"limit = {limit}", *cells])
    if len(limits) > 1:
        assert list_differing_cells(verify_project(project)) == []
    project.run(["limit = 2", *cells])
    assert verify_project(project, exit_code=1)["first_difference"]["name"] == "cache"

"""Avoiding and announcing reruns: `--from-cell`, `--max-rerun`, `recell plan` and guarded files."""

import json

import pytest

from tests.dask_integration.test_bound_inputs import import_for_partner
from tests.support.dask_workloads import OPEN_NETCDF, build_analysis, write_netcdf_files
from tests.support.notebooks import Project


def list_cells(factor):
    return [
        "import time",
        "time.sleep(0.3)\ntotal = int(open('total.txt').read())",
        f"print(total * {factor})",
    ]


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("total.txt", "1")
    return project


def test_from_cell_keeps_changed_cells_and_leaves_a_plain_run_right(project):
    project.run(list_cells(2))
    project.write_file("total.txt", "5")
    for factor in (3, 4):
        result = project.run(list_cells(factor), "--from-cell", "3")
        assert (result.executed, result.texts[2]) == ([3], f"{factor}\n")
        assert "total.txt content" in result.get_reason(2)
    assert "cell 2 differed: total.txt" in project.run_command("show", project.name).stdout
    project.check(executed=[2, 3])


def test_from_cell_takes_the_saved_source_from_a_named_checkpoint(project):
    project.run(list_cells(2))
    colleague = project.copy_for_colleague()
    cells = ["import time", "total = 9", "print(total)"]
    result = colleague.run(cells, "--from-cell", "3", "--checkpoint", project.name)
    assert result.texts[2] == "1\n"
    assert "edited source" in result.get_reason(2)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--from-cell", "2"], "needs a checkpoint"),
        (["--from-cell", "9"], "has 3 code cells"),
        (["--checkpoint", "other"], "needs --from-cell"),
    ],
)
def test_invalid_continuation_is_refused(project, options, message):
    project.write_notebook(list_cells(2))
    process = project.run_command("run", project.notebook_path, "--name", project.name, *options, exit_code=2)
    assert message in process.stderr


def test_from_cell_never_executes_an_earlier_cell(project):
    start = "totals = (int(line) for line in open('total.txt').readlines())"
    project.run([start])
    project.write_file("total.txt", "5")
    result = project.run([start, "print(list(totals))"], "--from-cell", "2", exit_code=1)
    assert not result.executed
    assert "pass --from-cell 1" in result.process.stderr


def test_cell_with_an_absent_input_is_not_replayed_for_a_mere_doubt(project):
    start = "import sqlite3\nsqlite3.complete_statement(open('total.txt').read())"
    project.run([start])
    (project.directory / "total.txt").unlink()
    result = project.run([start, "sqlite3.complete_statement('')"], "--from-cell", "2")
    assert result.statuses == ["restored", "executed"]
    assert "assumed to have changed no library" in result.process.stderr


def test_partner_with_other_versions_and_no_inputs_executes_no_earlier_task(
    project, create_cluster, monkeypatch
):
    write_netcdf_files(project.directory)
    project.run(build_analysis(OPEN_NETCDF))
    cells = build_analysis(OPEN_NETCDF, 0.7)
    first_index = 1 + [old == new for old, new in zip(build_analysis(OPEN_NETCDF), cells, strict=True)].index(
        False
    )

    for name in ("numpy", "pandas", "xarray"):
        metadata = f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.2.3\n"
        project.write_file(f"../site-packages/{name}-1.2.3.dist-info/METADATA", metadata)

    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(project.root / "site-packages"), prepend=":")
        result = import_for_partner(project, create_cluster).run(cells, "--from-cell", str(first_index))

    assert (result.texts, result.counts) == (project.check(cells).texts, {})
    assert "1.2.3" in result.get_reason(1)


def test_max_rerun_stops_before_any_cell_executes(project):
    project.run(list_cells(2))
    project.run(list_cells(3), "--max-rerun", "0s")
    project.write_file("total.txt", "5")
    result = project.run(list_cells(4), "--max-rerun", "0s", exit_code=1)
    assert not result.executed
    assert "cell 2 (total.txt content)" in result.process.stderr
    assert "--from-cell 3" in result.process.stderr
    assert project.run(None, "--max-rerun", "1h").executed == [2, 3]


def test_long_rerun_of_an_unedited_cell_is_announced(project):
    start = "import time\ntime.sleep(10 / int(open('total.txt').read()))"
    project.run([start])
    project.write_file("total.txt", "1000")
    (notice,) = project.run([start, "1"]).report["notices"]
    assert "total.txt content" in notice
    assert f"--from-cell 2 --checkpoint {project.name}@" in notice


def test_plan_has_durations_and_missing_inputs(project):
    project.run(list_cells(2))
    (project.directory / "total.txt").unlink()
    arguments = ["plan", project.notebook_path, "--name", project.name, "--json"]
    cell = json.loads(project.run_command(*arguments).stdout)["cells"][1]
    assert (cell["status"], cell["missing_inputs"]) == ("execute", ["total.txt"])
    assert cell["duration_s"] >= 0.3


@pytest.mark.parametrize("source", ["scale", "open('total.txt').read()"])
def test_guarded_file_that_is_older_than_its_sources_is_reported(project, source):
    def list_notices(scale):
        project.write_file("total.txt", str(scale))
        guard = f"if not path.exists():\n    path.write_text(str({source}))"
        cells = ["import pathlib\npath = pathlib.Path('saved.txt')", f"scale = {scale}", guard]
        return project.check(cells).report["notices"]

    assert not list_notices(1) + list_notices(1)
    for scale in (2, 2, 3):
        assert "keeps saved.txt, which is older" in list_notices(scale)[0]
    (project.directory / "saved.txt").unlink()
    assert not list_notices(3) + list_notices(3)
    assert "keeps saved.txt, which is older" in list_notices(4)[0]

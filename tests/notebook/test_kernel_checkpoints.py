"""The names and the cell numbers of checkpoints that a Jupyter kernel commits."""

import contextlib
import json
import uuid

import pytest

from recell.client.session import get_session
from recell.formats.errors import ClusterUnavailableError
from recell.notebook.jupyter.kernel_checkpoints import KernelCheckpoints
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from tests.support.cluster import wait_until
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project, build_notebook

UNSAVED_SOURCE = "ran with a source that is not in the saved notebook"
CELLS = ["import math\na = 1", "# comment", "b = [a]", "b.append(math.floor(2.5))", "c = len(b)", "d = 4"]


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def save_notebook(path, sources, prefix="id"):
    notebook = build_notebook(sources) | {"nbformat_minor": 5}
    for index, cell in enumerate(notebook["cells"], 1):
        cell["id"] = f"{prefix}{index}"
    path.parent.mkdir(exist_ok=True)
    path.write_text(json.dumps(notebook))


def open_kernel(project, path=None):
    names = {
        "JPY_SESSION_NAME": str(path or project.notebook_path),
        "RECELL_NAME": "" if path else project.name,
    }
    return start_kernel((path or project.notebook_path).parent, project.environment | names)


def run_cells(kernel, sources, indexes):
    return [kernel.execute_cell(sources[index - 1], f"id{index}") for index in indexes][-1]


def get_previews(project, name, *options):
    variables = json.loads(project.run_command("show", name, "--json", *options).stdout)["variables"]
    return {name: item["preview"] for name, item in variables.items() if item["type"] != "module"}


@pytest.mark.parametrize("repeated_indexes", [[1, 5], [4], [1, 2, 3, 4, 5, 6]])
def test_cell_number_is_the_notebooks_after_reruns(project, repeated_indexes):
    save_notebook(project.notebook_path, CELLS)
    with open_kernel(project) as kernel:
        run_cells(kernel, CELLS, [1, 2, 3, 4, 5, 6, *repeated_indexes])
    assert get_previews(project, project.name, "--cell", "3") == {"a": "1", "b": "[1]"}
    with open_kernel(project.copy_for_colleague()) as kernel:
        kernel.execute_cell(f"%recell restore {project.name} 5")
        assert kernel.execute_cell("a, b, c, 'd' in globals()").text == "(1, [1, 2], 2, False)"


def test_out_of_date_cell_is_reported_and_not_restored(project):
    sources = ["x = 1", "y = x * 10", "print(x, y)", "z = 0"]
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        assert "out of date" not in run_cells(kernel, sources, [1, 2, 3]).status_text
        execution = run_cells(kernel, ["x = 5", *sources[1:]], [1, 3])
        assert execution.text == "5 10\n"
        assert "cell 2, which is out of date (x: 1 -> 5)" in execution.status_text
        assert kernel.execute_cell("%recell outdated").text.splitlines() == [
            f"Cell 1: {UNSAVED_SOURCE}",
            "Cell 2: x: 1 -> 5",
            "Cell 3: read y of cell 2",
            "Cell 4: has not run",
        ]
        save_notebook(project.notebook_path, ["x = 5", *sources[1:]])
    assert get_previews(project, project.name) == {"x": "5", "y": "10"}
    with open_kernel(project.copy_for_colleague()) as kernel:
        failure = kernel.execute_cell(f"%recell restore {project.name} 3", expected_status="error")
        assert "Cell 2 had not run or was out of date" in failure.text


def test_reader_of_a_rewritten_file_is_out_of_date_in_an_unsaved_notebook(project):
    sources = ["with open('a.txt', 'w') as f: f.write('1')\ndel f", "text = open('a.txt').read()"]
    save_notebook(project.notebook_path, [""])
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, [1, 2, 1])
        assert list_outdated_cells(kernel) == [f"Cell 1: {UNSAVED_SOURCE}", f"Cell 2: {UNSAVED_SOURCE}"]
        run_cells(kernel, [sources[0].replace("1", "2")], [1])
        assert list_outdated_cells(kernel) == [f"Cell 1: {UNSAVED_SOURCE}", "Cell 2: a.txt changed"]


def test_cells_are_numbered_by_a_save_after_their_execution(project):
    save_notebook(project.notebook_path, [""])
    with open_kernel(project) as kernel:
        run_cells(kernel, CELLS, [6, 1, 3, 4, 5])
        save_notebook(project.notebook_path, CELLS)
    assert get_previews(project, project.name, "--cell", "4") == {"a": "1", "b": "[1, 2]"}


def test_equal_file_names_in_two_directories_get_two_names(project):
    stem = uuid.uuid4().hex
    for directory, value in [("a", 1), ("b", 2), ("b", 3), ("a", 4)]:
        path = project.directory / directory / f"{stem}.ipynb"
        save_notebook(path, [f"x = {value}"])
        with open_kernel(project, path) as kernel:
            kernel.execute_cell(f"x = {value}", "id1")
    assert [get_previews(project, name) for name in (stem, f"b/{stem}")] == [{"x": "4"}, {"x": "3"}]


def test_kernel_follows_a_renamed_notebook(project):
    path, stem = project.directory / "Untitled.ipynb", uuid.uuid4().hex
    save_notebook(path, ["x = 1", "y = 2"])
    with open_kernel(project, path) as kernel:
        kernel.execute_cell("x = 1", "id1")
        path.rename(path.with_stem(stem))
        save_notebook(path, ["other = 1"], "other")
        kernel.execute_cell("%recell update")
    assert get_previews(project, stem) == {"x": "1", "y": "2"}


def test_update_refuses_another_notebook_and_names_dropped_variables(project):
    save_notebook(project.notebook_path, ["other = 1"], "other")
    with open_kernel(project) as kernel:
        run_cells(kernel, ["x = 1", "y = 2"], [1, 2])
        assert "no cell that" in kernel.execute_cell("%recell update", expected_status="error").text
        save_notebook(project.notebook_path, ["x = 1 / 0", "y = 2"])
        assert "no longer has x, y" in kernel.execute_cell("%recell update", expected_status="error").text


def list_outdated_cells(kernel):
    return kernel.execute_cell("%recell outdated").text.splitlines()


@pytest.mark.parametrize(
    ("sources", "later_cells", "query", "expected"),
    [
        (["a = [1]", "b = a"], [("b = list(b)", "scratch")], "a is b", "False"),
        (["a = [1]", "b = [1]"], [("b = a", "scratch")], "a is b", "True"),
        (
            [
                "import pandas as pd",
                "s = pd.Series([1], ['a'])",
                "first = s + 1",
                "s = pd.Series([2], ['b'])",
                "second = s + 1",
            ],
            [("s = pd.Series([3], ['c'])", "id4")],
            "first.index[0], second.index[0], first.index is second.index",
            "('a', 'b', False)",
        ),
    ],
)
def test_checkpoint_has_the_sharing_of_the_kernel(project, sources, later_cells, query, expected):
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, range(1, len(sources) + 1))
        for source, cell_id in later_cells:
            kernel.execute_cell(source, cell_id)
    with open_kernel(project.copy_for_colleague()) as kernel:
        kernel.execute_cell(f"%recell restore {project.name}")
        assert kernel.execute_cell(query).text == expected


@pytest.mark.parametrize(
    ("indexes", "expected"),
    [([2, 2, 4, 3], [2, 3, 4]), ([1], [2]), ([1, 2], []), ([3, 4], [])],
)
def test_outdated_cells_are_those_whose_values_the_kernel_lacks(project, indexes, expected):
    sources = ["x = 1", "x += 1", "y = x * 10", "z = y + 1"]
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, [1, 2, 3, 4, *indexes])
        lines = list_outdated_cells(kernel)
    assert [int(line[5]) for line in lines if line.startswith("Cell ")] == expected


@pytest.mark.parametrize(
    "executed_cells",
    [[("x = 2", "id1"), ("y = x", "id2")], [("x = 1", "id1"), ("z = 0", "new"), ("y = x", "id2")]],
    ids=["edit", "insertion"],
)
def test_cell_that_ran_with_an_unsaved_source_is_listed_until_the_kernel_is_updated(project, executed_cells):
    """The kernel receives no message when the editor undoes the change."""
    save_notebook(project.notebook_path, ["x = 1", "y = x"])
    with open_kernel(project) as kernel:
        for source, cell_id in executed_cells:
            kernel.execute_cell(source, cell_id)
        assert list_outdated_cells(kernel) == [f"Cell {len(executed_cells) - 1}: {UNSAVED_SOURCE}"]
        kernel.execute_cell("%recell update")
        assert list_outdated_cells(kernel) == ["Every cell is up to date"]


def test_cell_with_an_unsaved_edit_is_current_only_in_the_kernel(project):
    save_notebook(project.notebook_path, ["x = 1"])
    with open_kernel(project) as kernel:
        kernel.execute_cell("x = 2", "id1")
        assert list_outdated_cells(kernel) == [f"Cell 1: {UNSAVED_SOURCE}"]
    with open_kernel(project.copy_for_colleague()) as kernel:
        failure = kernel.execute_cell(f"%recell restore {project.name} 1", expected_status="error")
        assert "has no cell 1" in failure.text and f"{project.name}~1" in failure.text


@pytest.mark.parametrize("edited_source", ["x = 2", "# x = 1"])
def test_cell_that_was_edited_and_saved_is_out_of_date(project, edited_source):
    sources = ["w = 0", "x = 1", "y = x"]
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, [1, 2, 3])
        save_notebook(project.notebook_path, ["w = 0  # A comment is no edit.", edited_source, "y = x"])
        assert [line[:6] for line in list_outdated_cells(kernel)][-1:] == ["Cell 3"]
    assert get_previews(project, project.name, "--cell", "1") == {"w": "0"}
    with open_kernel(project.copy_for_colleague()) as kernel:
        failure = kernel.execute_cell(f"%recell restore {project.name} 3", expected_status="error")
        assert "has no cell 3" in failure.text


@pytest.mark.parametrize(
    ("writer", "reader"),
    [
        ("Path('a.txt').write_text(str(n));", "result = Path('a.txt').read_text()"),
        ("Path(f'{n}.csv').touch()", "result = len(list(Path().glob('*.csv')))"),
        ("Path(f'out/{n}').mkdir(parents=True, exist_ok=True)", "result = len(list(Path('out').iterdir()))"),
    ],
)
def test_reader_of_files_of_another_execution_is_out_of_date(project, writer, reader):
    sources = ["from pathlib import Path", "n = 1", writer, reader]
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, [1, 2, 3, 4])
        for value in (2, 1) if "a.txt" in writer else (2,):
            assert list_outdated_cells(kernel) == ["Every cell is up to date"]
            sources[1] = f"n = {value}"
            save_notebook(project.notebook_path, sources)
            run_cells(kernel, sources, [2, 3])
            assert [line[:6] for line in list_outdated_cells(kernel)] == ["Cell 4"]
            run_cells(kernel, sources, [4])


@pytest.mark.parametrize("command", ["", "%recell status"])
def test_idle_kernel_does_not_replace_a_later_run(project, command):
    save_notebook(project.notebook_path, ["x = 1"])
    with open_kernel(project) as kernel:
        kernel.execute_cell("x = 1", "id1")
        kernel.execute_cell("%recell status")
        project.run(["x = 2"])
        kernel.execute_cell(command)
        save_notebook(project.notebook_path, ["x = 2", "# saved"])
    assert list(get_previews(project, project.name).items()) == [("x", "2")]


def test_notebook_that_starts_with_a_restore_is_up_to_date_and_can_be_updated(project):
    project.run(["x = 1", "x = 2"])
    colleague, sources = project.copy_for_colleague(), [f"%recell restore {project.name} 1  # Ann's", "y = x"]
    save_notebook(colleague.notebook_path, sources)
    with open_kernel(colleague) as kernel:
        assert list_outdated_cells(kernel)[0] == "Cell 1: has not run"
        run_cells(kernel, sources, [1, 2])
        assert list_outdated_cells(kernel) == ["Every cell is up to date"]
        save_notebook(colleague.notebook_path, [sources[0], "y = x + 10"])
        kernel.execute_cell("%recell update")
        assert kernel.execute_cell("x, y").text == "(1, 11)"


def test_empty_cell_does_not_count_as_restored(project):
    sources = ["x = 1", f"y = {project.name!r}", ""]
    project.run(sources[:1])
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        kernel.execute_cell("%recell update")
    project.run(sources[:1])
    session = get_session()
    outcomes = session.store.run(session.catalog.get_log(project.name))[1].cell_outcomes
    assert [status for status, _ in outcomes][1:] == ["executed", "no code"]


def test_cell_that_could_not_be_saved_is_not_replayed_to_other_values(project):
    sources = ["import recell", "level = open('level.txt').read()"]
    outage = (
        "def store_cell(cell):\n    raise recell.RecellError('outage')\n"
        "get_ipython().kernel.get_interactive_engine().sequence.store_cell = store_cell\ndel store_cell"
    )
    project.write_file("level.txt", "1")
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, [1])
        kernel.client.execute(outage, silent=True)
        assert "was not saved" in run_cells(kernel, sources, [2]).status_text
    project.write_file("level.txt", "2")
    with open_kernel(project) as kernel:
        kernel.execute_cell(f"%recell restore {project.name}")
        assert "other values" in kernel.execute_cell("level", expected_status="error").reply["evalue"]


def test_update_awaits_cells_and_precedes_the_next_command(project):
    sources = ["import asyncio", "x = await asyncio.sleep(0, 1)", "y = x + 1"]
    save_notebook(project.notebook_path, sources)
    with open_kernel(project) as kernel:
        assert kernel.execute_cell("%recell update\n%recell outdated").text.endswith("is up to date\n")
        assert kernel.execute_cell("y").text == "2"


def test_restarted_kernel_of_a_moved_notebook_keeps_to_its_file(project):
    stem = uuid.uuid4().hex
    old_path, moved_path = project.directory / f"{stem}.ipynb", project.directory / "old" / f"{stem}.ipynb"
    for path, value in [(old_path, 1), (moved_path, 2)]:
        save_notebook(path, [f"x = {value}"])
        environment = project.environment | {"JPY_SESSION_NAME": str(path), "RECELL_NAME": ""}
        with start_kernel(project.directory, environment) as kernel:
            kernel.execute_cell("%recell update")
    assert [get_previews(project, name) for name in (stem, f"old/{stem}")] == [{"x": "1"}, {"x": "2"}]


@pytest.mark.parametrize("has_later_run", [False, True])
def test_commit_that_failed_in_an_outage_is_repeated(project, monkeypatch, has_later_run):
    async def fail_commit(*arguments):
        raise ClusterUnavailableError("outage")

    session = get_session()
    checkpoints = KernelCheckpoints(session, project.name, SavedNotebook(str(project.directory)))
    with contextlib.closing(checkpoints), checkpoints._lock:
        with monkeypatch.context() as patch:
            patch.setattr(session, "commit", fail_commit)
            checkpoints.commit_steps([], is_idle=False)
            checkpoints.wait_for_commit()
        assert checkpoints.get_commit_error()
        if has_later_run:
            project.run(["x = 1"])
    assert get_previews(project, project.name) == ({"x": "1"} if has_later_run else {})


def test_gc_keeps_a_committed_result_after_its_cell_is_edited(create_cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=1).cluster_file)
    source = "import os\nvalue = os.urandom(size := {})\nprint(value[:16].hex())"
    with open_kernel(project) as kernel:
        expected = kernel.execute_cell(source.format(5000), "id1").text
        wait_until(lambda: project.name in project.run_command("list").stdout)
        kernel.execute_cell(source.format(6000), "id1")
        wait_until(lambda: get_previews(project, project.name)["size"] == "6000")
        kernel.execute_cell("count = 1", "id2")
    assert len(json.loads(project.run_command("log", project.name, "--json").stdout)["checkpoints"]) == 2
    project.run_command("gc", "--keep-unused", "0s")
    with open_kernel(project) as kernel:
        assert kernel.execute_cell(source.format(5000), "id1").text == expected

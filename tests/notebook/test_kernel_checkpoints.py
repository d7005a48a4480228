"""The names and the cell numbers of checkpoints that a Jupyter kernel commits."""

import json
import uuid

import pytest

from tests.support.kernels import start_kernel
from tests.support.notebooks import Project, build_notebook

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
            "Cell 2: x: 1 -> 5",
            "Cell 3: read y of cell 2",
            "Cell 4: has not run",
        ]
    assert get_previews(project, project.name) == {"x": "5", "y": "10"}
    with open_kernel(project.copy_for_colleague()) as kernel:
        failure = kernel.execute_cell(f"%recell restore {project.name} 3", expected_status="error")
        assert "Cell 2 had not run or was out of date" in failure.text


def test_reader_of_a_rewritten_file_is_out_of_date_in_an_unsaved_notebook(project):
    sources = ["with open('a.txt', 'w') as f: f.write('1')\ndel f", "text = open('a.txt').read()"]
    save_notebook(project.notebook_path, [""])
    with open_kernel(project) as kernel:
        run_cells(kernel, sources, [1, 2, 1])
        assert "up to date" in kernel.execute_cell("%recell outdated").text
        run_cells(kernel, [sources[0].replace("1", "2")], [1])
        assert kernel.execute_cell("%recell outdated").text == "Cell 2: a.txt changed\n"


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

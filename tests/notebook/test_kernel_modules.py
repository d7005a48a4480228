"""A kernel saves nothing that a fresh process, with fresh modules and no profile, would compute otherwise."""

import pytest

from tests.fuzzing.campaign import create_project
from tests.notebook.test_jupyter_kernel import open_kernel, run_cells, save_notebook
from tests.support.notebooks import Project

SETTINGS_MODULE = """import logging, os
logger = logging.getLogger(__name__)
LEVEL = open('level.txt').read() + os.environ['SUFFIX']
ITEMS = []
def get_unit():
    return 'K'"""
CELLS = [
    "import os, recell\nos.environ['SUFFIX'] = 'a'",
    "import settings",
    "print(settings.LEVEL, settings.ITEMS, settings.get_unit())",
]


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("settings.py", SETTINGS_MODULE)
    project.write_file("level.txt", "1")
    return project


def write_profile(project, files):
    directory = project.log_directory / "ipython"
    (directory / "profile_default/startup").mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        (directory / "profile_default" / name).write_text(text)
    project.environment["IPYTHONDIR"] = str(directory)


def test_update_imports_local_modules_again_and_saves_their_inputs(project):
    cells = [*CELLS, "print(recell.task(lambda: settings.get_unit()).submit().result())"]
    save_notebook(project, cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        kernel.execute_cell("settings.ITEMS.append(1)", "scratch")
        project.write_file("settings.py", SETTINGS_MODULE.replace("'K'", "'C'"))
        cells[0] = cells[0].replace("'a'", "'b'")
        save_notebook(project, cells)
        kernel.execute_cell("%recell update")
        assert kernel.execute_cell(CELLS[2], "scratch").text == "1b [] C\n"
    project.check(cells, executed=[])
    project.write_file("level.txt", "2")
    project.check(cells)


@pytest.mark.parametrize("change", ["settings.ITEMS.append(1)", "settings.LEVEL = 'x'"])
def test_user_of_a_module_that_an_undone_cell_changed_is_not_saved(project, change):
    with open_kernel(project) as kernel:
        run_cells(kernel, project, CELLS[:2])
        kernel.execute_cell(change, "scratch")
        kernel.execute_cell("%recell undo")
        kernel.execute_cell(project.instrument_cell(CELLS[2]), "id2")
        kernel.execute_cell(project.instrument_cell("other = 1"), "id3")
    project.check([*CELLS, "other = 1"], executed=[3])


def test_undone_import_executes_again(project):
    with open_kernel(project) as kernel:
        run_cells(kernel, project, [CELLS[0], "import settings as first"])
        kernel.execute_cell("%recell undo")
        run_cells(kernel, project, CELLS)
    project.check(CELLS, executed=[])
    project.write_file("level.txt", "2")
    project.check(CELLS)


def test_module_that_patches_a_library_is_imported_once(project):
    project.write_file(
        "patch.py", "import json\njson.count = getattr(json, 'count', 0) + int(open('level.txt').read())"
    )
    cells = ["import json, patch", "print(json.count)"]
    save_notebook(project, cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:1])
        assert "runs every time" not in kernel.execute_cell("%recell update").text
        cells[0] += ", os"
        save_notebook(project, cells)
        assert "restart the kernel" in kernel.execute_cell("%recell update").text
        assert kernel.execute_cell("json.count").text == "1"
    project.write_file("level.txt", "2")
    project.check(cells)


@pytest.mark.parametrize("edited_import", ["import sensors", "import os, sensors, sensors_patch"])
def test_patch_of_an_installed_package_outlives_an_update_but_reaches_no_run(
    cluster, tmp_path, edited_import
):
    (directory := tmp_path / "libraries").mkdir()
    project, reader = create_project(directory), "print(getattr(sensors.Probe, 'bias', None))"
    save_notebook(project, [edited_import, reader])
    with open_kernel(project) as kernel:
        run_cells(kernel, project, ["import sensors, sensors_patch"])
        assert ("restart the kernel" in kernel.execute_cell("%recell update").text) == (
            "os," not in edited_import
        )
    project.check([edited_import, reader])
    project.check(["import sensors", reader])


def test_update_after_an_added_import_keeps_the_users_of_a_patched_library(cluster, tmp_path):
    (directory := tmp_path / "libraries").mkdir()
    project, cells = create_project(directory), ["import sensors, sensors_patch", "print(sensors.Probe.bias)"]
    save_notebook(project, [cells[0] + ", os", cells[1]])
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        assert "[2/2] restored" in kernel.execute_cell("%recell update").text


def test_user_of_a_reloaded_module_is_saved_only_if_its_source_is_unchanged_or_after_an_update(project):
    project.write_file("helpers.py", "from settings import get_unit")
    cells = [CELLS[0], "import importlib, helpers, settings", "print(helpers.get_unit())"]
    save_notebook(project, cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:2])
        for unit, is_volatile in [("K", False), ("C", True)]:
            project.write_file("settings.py", SETTINGS_MODULE.replace("'K'", repr(unit)))
            kernel.execute_cell("importlib.reload(settings);", "reload")
            execution = kernel.execute_cell(f"print(helpers.get_unit(), {unit!r})")
            assert ("runs every time" in execution.status_text) == is_volatile
        kernel.execute_cell("%recell update")
    project.check(cells, executed=[])


def test_import_that_follows_a_failed_one_leaves_nothing_stale(project):
    project.write_file("helpers.py", "value = 1 / 0")
    with open_kernel(project) as kernel:
        kernel.execute_cell("import helpers", "id0", expected_status="error")
        project.write_file("helpers.py", "value = 1")
        kernel.execute_cell("import helpers", "id0")
        assert "runs every time" not in kernel.execute_cell("helpers.value").status_text


def test_run_reuses_cells_of_kernel_that_loaded_an_extension(project):
    cells = ["%load_ext autoreload\n%autoreload 2", "x = 1"]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
    assert 2 not in project.run([*cells, "print(x)"]).executed


def test_autoreload_makes_no_module_an_input_of_other_cells(project):
    project.write_file("helpers.py", "def get_value(): return 1")
    cells = ["%load_ext autoreload\n%autoreload 2", "import helpers", "x = 1", "print(helpers.get_value())"]
    project.run(cells)
    cells[2] = "x = 2"
    project.run(cells)
    project.write_file("helpers.py", "def get_value(): return 22")
    assert 3 not in project.run(cells).executed


@pytest.mark.parametrize(
    "files",
    [
        {"startup/00.py": "import numpy\nnumpy.set_printoptions(precision=2)"},
        {"startup/00.ipy": "%precision 2"},
        {"ipython_config.py": "c.InteractiveShellApp.exec_lines = ['%precision 2']"},
        {"ipython_config.py": "c.InteractiveShell.ast_node_interactivity = 'all'"},
    ],
)
def test_results_under_a_profile_are_shared_only_with_that_profile(project, files):
    cells = [f"import numpy as np\nname = {project.name!r}", "name\nnp.ones(1) / 3"]
    project.run(cells[:1])
    save_notebook(project, cells)
    write_profile(project, files)
    for expected_status in ("executed", "restored"):
        with open_kernel(project) as kernel:
            assert {item.status for item in run_cells(kernel, project, cells)} == {expected_status}
            assert "up to date" in kernel.execute_cell("%recell outdated").text
    project.check(cells, executed=[2])


def test_profile_without_effect_on_cells_shares_results(project):
    configuration = "c.IPCompleter.use_jedi = False\nc.InteractiveShellApp.extensions = ['autoreload']"
    write_profile(project, {"startup/00.py": "# Nothing", "ipython_config.py": configuration})
    project.run(CELLS)
    with open_kernel(project) as kernel:
        assert {item.status for item in run_cells(kernel, project, CELLS)} == {"restored"}


def test_variables_and_modules_of_startup_code_are_followed(project):
    startup = "import os, sys\nsys.path.append('')\nos.environ['SUFFIX'] = ''\n"
    startup += "import settings\nlevels = [settings.LEVEL]"
    write_profile(project, {"startup/00.py": startup})
    cells = ["levels.append('x')", "print(levels)", "print(settings.LEVEL)"]
    save_notebook(project, cells)
    for level in "112":
        project.write_file("level.txt", level)
        with open_kernel(project) as kernel:
            texts = [item.text for item in run_cells(kernel, project, cells)]
            assert texts == ["", f"['{level}', 'x']\n", f"{level}\n"]
            assert "up to date" in kernel.execute_cell("%recell outdated").text
            kernel.execute_cell("%recell update")
            assert kernel.execute_cell("levels[0]").text == repr(level)
        assert "settings" in project.run_command("show", project.name).stdout


def test_cell_replaces_the_text_formatter(project):
    setup = (
        "from IPython.core.formatters import BaseFormatter\n"
        "get_ipython().display_formatter.formatters['text/plain'] = BaseFormatter()"
    )
    for value in (1, 2):
        cell = f"print({value}, type(get_ipython().display_formatter.formatters['text/plain']).__name__)"
        assert project.run([setup, cell]).texts[-1] == f"{value} BaseFormatter\n"

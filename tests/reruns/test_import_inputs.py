"""What an import read, listed or probed is an input of the work that uses the module, wherever it ran."""

import ast
import os

import pytest

from tests.support.notebooks import Project
from tests.support.scenarios.environment_changes import install_distribution

# The expression that the module evaluates at import, and the file that changes it from 1 to 2.
ACCESSES = {
    "read": ("int(open('factor.txt').read())", "factor.txt"),
    "probe": ("1 + os.path.exists('flag')", "flag"),
    "stat": ("1 + has_status('flag')", "flag"),
    "listing": ("1 + len(glob.glob('*.toml'))", "plugin.toml"),
    "absolute": ("len(os.listdir(os.environ['TABLES']))", "tables/second"),
}
MODULE = """
import glob, os, threading

def has_status(path):
    try:
        return bool(os.stat(path))
    except OSError:
        return False

class Calibration:
    def __init__(self, factor):
        self.lock, self.factor = threading.Lock(), factor

_calibration = Calibration({expression})

def calibrate(value):
    return _calibration.factor * value
"""
USES = {
    "cell": "print(sensors.calibrate({}))",
    "task": "print(recell.task(lambda value: sensors.calibrate(value)).map([1, {}]).result()[1])",
}


@pytest.fixture
def project(create_cluster, tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), prepend=os.pathsep)
    project = Project(tmp_path)
    monkeypatch.setenv("TABLES", str(project.directory / "tables"))
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project.write_file("factor.txt", "1")
    project.write_file("tables/first", "")
    return project


def install_module(project, expression, is_local=False):
    source = MODULE.format(expression=expression)
    if is_local:
        project.write_file("sensors.py", source)
    else:
        install_distribution(project.root / "site-packages", "sensors", "1.0", source)


@pytest.mark.parametrize(("kind", "use"), [("library", "cell"), ("library", "task"), ("local", "cell")])
@pytest.mark.parametrize("access", ACCESSES)
def test_change_reaches_work_that_followed_a_restored_import(project, access, kind, use):
    expression, changed_path = ACCESSES[access]
    install_module(project, expression, is_local=kind == "local")
    cells = ["import recell, sensors", "print(sum(range(4)))", USES[use].format(10)]
    assert project.run(cells).texts[2] == "10\n"
    cells[2] = USES[use].format(20)
    project.write_file("unrelated.txt", "")
    result = project.run(cells)
    assert (result.executed, result.texts[2]) == ([3], "20\n")
    assert project.run(cells).executed == []
    project.write_file(changed_path, "2")
    result = project.run(cells)
    assert (result.executed, result.texts[2]) == ([1, 3], "40\n")


@pytest.mark.parametrize("is_local", [False, True])
def test_file_that_the_importing_cell_wrote_counts(project, is_local):
    install_module(project, "int(open('generated.txt').read())", is_local)
    for factor in (1, 2):
        cells = [
            f"from pathlib import Path\nPath('generated.txt').write_text('{factor}')\nimport sensors",
            USES["cell"].format(10),
        ]
        assert project.run(cells).texts[1] == f"{10 * factor}\n"


def test_import_is_not_repeated_with_the_file_that_a_later_cell_left(project):
    install_module(project, "int(open('generated.txt').read())")
    write_file = "Path('generated.txt').write_text('{}')"
    cells = ["from pathlib import Path\n" + write_file.format(1), "import sensors", write_file.format(2), ""]
    for value in (10, 20):
        cells[3] = USES["cell"].format(value)
        assert project.run(cells).texts[3] == f"{value}\n"


def test_colleague_with_another_home_directory_reuses_the_work_until_it_configures_the_library(project):
    install_module(project, "1 + os.path.exists(os.path.join(os.path.expanduser('~'), '.sensors.toml'))")
    cells = ["import sensors", USES["cell"].format(10)]
    colleague = project.copy_for_colleague()
    for site in (project, colleague):
        (home := site.root / f"{site.directory.name}-user").mkdir()
        site.environment["HOME"] = str(home)
    project.run(cells)
    assert colleague.run(cells).executed == []
    (home / ".sensors.toml").touch()
    assert colleague.run(cells).texts[1] == "20\n"


@pytest.mark.parametrize("is_exported", [False, True])
def test_only_the_value_of_a_variable_that_the_importing_cell_set_counts(project, is_exported):
    install_module(project, "int(os.environ['FACTOR'])", is_local=True)
    if is_exported:
        project.environment["FACTOR"] = "1"
    setup = "import os\nos.environ['FACTOR'] = '{}'\nimport sensors\nos.environ['FACTOR'] = '7'\nlimit = {}"
    cells = [setup.format(1, 30), USES["cell"].format(10)]
    project.run(cells)
    cells[0] = setup.format(1, 35)
    assert project.run(cells).executed == [1]
    cells[0] = setup.format(2, 35)
    assert project.run(cells).texts[1] == "20\n"


def test_tasks_from_other_directories_keep_the_fork_server(project):
    install_module(project, "os.getcwd()")
    sites, server_ids = [project, project.copy_for_colleague()], []
    for index, site in enumerate(sites * 2):
        function = f"lambda: (sensors.calibrate(1), os.getppid(), {index})"
        cells = ["import os, recell, sensors", f"print(*recell.task({function}).submit().result())"]
        directory, server_id, _ = site.run(cells).texts[1].split()
        assert directory == str(site.directory)
        server_ids.append(server_id)
    assert len(set(server_ids)) == 1


def test_deferred_import_does_not_read_the_configuration_that_a_later_cell_wrote(project, request):
    pytest.importorskip("zarr", minversion="3")
    project.environment["RECELL_PRELOAD"] = "engine"  # The import of a preloaded library is not deferred.
    project.environment["ZARR_CONFIG"] = str(project.write_file("zarr.yaml", "factor: 1"))
    cells = ["import zarr", "pass", "print(zarr.config.get('factor'))"]
    assert project.run(cells).texts[2] == "1\n"
    cells[1] = "with open('zarr.yaml', 'w') as file: file.write('factor: 2')"
    cells[2] = "print(10 * zarr.config.get('factor'))"
    result = project.run(cells)
    request.applymarker(pytest.mark.xfail(strict=True, reason="the import is repeated after cell 2"))
    assert result.texts[2] == "10\n"


def test_tasks_from_one_directory_share_the_import_of_a_library_that_calls_getcwd(project, request):
    install_module(project, "(len(os.getcwd()), os.getpid())")
    # A task that changes a signal handler makes the next task start in a new process.
    task = (
        "@recell.task\ndef get_process_ids(index):\n    signal.signal(signal.SIGUSR2, lambda *_: None)\n"
        "    return os.getpid(), sensors.calibrate(1)[1]"
    )
    calls = "print(*(get_process_ids.submit(index).result() for index in range(4)), sep='\\n')"
    lines = project.run(["import os, signal, recell, sensors", task, calls]).texts[2].splitlines()
    task_ids, importer_ids = zip(*map(ast.literal_eval, lines), strict=True)
    assert len(set(task_ids)) == 4
    request.applymarker(pytest.mark.xfail(strict=True, reason="the library is not preloaded"))
    assert len(set(importer_ids)) < 4


def test_variable_that_only_the_importing_cell_read_is_no_input_of_the_module(project, request):
    install_module(project, "1", is_local=True)
    cells = ["import os, sensors\nprint(os.environ.get('USER'))", USES["cell"].format(10)]
    project.run(cells)
    result = project.copy_for_colleague().run(cells)
    assert result.texts == ["colleague\n", "10\n"]
    request.applymarker(pytest.mark.xfail(strict=True, reason="all variables that the cell read count"))
    assert result.executed == [1]


def test_edit_does_not_rerun_the_users_of_a_library_that_lists_modules(project, request):
    install_module(project, "int(bool(list(__import__('pkgutil').iter_modules())))")
    cells = ["import sensors", USES["cell"].format(10), "limit = 1"]
    project.run(cells)
    assert project.run(cells).executed == []
    result = project.run([*cells[:2], "limit = 100"])
    assert result.texts[1] == "10\n"
    request.applymarker(
        pytest.mark.xfail(strict=True, reason="the notebook's size is an input of the import")
    )
    assert result.executed == [3]

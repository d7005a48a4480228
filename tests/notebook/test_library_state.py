"""Library state in checkpoints and kernels. Edit cases are in tests/reruns/cases/library_state.toml."""

from pathlib import Path

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells, save_notebook
from tests.support.cluster import read_live_files
from tests.support.notebooks import Project

LIBRARY = """
_held = []
def hold(value): _held.append(value)
def record(value): _held[0].append(value)
"""


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["PYTHONPATH"] = str(project.write_file("site-packages/sensors.py", LIBRARY).parent)
    return project


def test_checkpoint_refuses_a_value_that_a_library_mutated(project):
    cells = ["import sensors\nlog = []", "sensors.hold(log)", "sensors.record(1)"]
    project.run(cells[:2])
    project.run(cells)
    script = f"import recell; print(recell.load_checkpoint({project.name!r})['log'])"
    assert "'log' of cell 2 cannot be loaded" in project.run_python("-c", script, exit_code=1).stderr


def test_secret_that_a_library_holds_is_replayed_instead_of_saved(project):
    project.environment["ARCHIVE_TOKEN"] = "a7c91f02d4"
    cells = ["import os, sensors\nsensors.hold(os.environ['ARCHIVE_TOKEN'])"]
    project.run(cells)
    assert (
        project.check([*cells, "print(len(sensors._held[0]))"]).get_reason(1)
        == "rebuilds the state of sensors"
    )


def test_cell_that_sees_undone_library_state_is_not_saved(project):
    with open_kernel(project) as kernel:
        for source in (
            "import sensors",
            "sensors.hold(1)",
            "sensors.hold(1)",
            "sensors.hold(2)",
        ):
            kernel.execute_cell(project.instrument_cell(source))
        kernel.execute_cell("%recell undo")
        assert (
            "Restart the kernel" in kernel.execute_cell(project.instrument_cell("sensors._held")).status_text
        )
    cells = ["import sensors", "sensors.hold(1)", "sensors.hold(1)", "sensors._held"]
    project.check(cells, executed=[4], replayed=[2, 3])


def test_secret_in_a_container_of_a_library_is_not_stored(project, create_cluster):
    cluster_file = create_cluster(stores=1, workers=1).cluster_file
    project.environment |= {"ARCHIVE_TOKEN": "qzjxkvwp73914628", "RECELL_CLUSTER": str(cluster_file)}
    project.run(["import os, sensors", "sensors.hold(os.environ['ARCHIVE_TOKEN'])"])
    data = b"".join(read_live_files(cluster_file.parent, Path.read_bytes, "*.pack"))
    assert (b"sensors" in data, b"qzjxkvwp73914628" in data) == (True, False)


def test_cell_whose_library_imports_a_patching_plugin_is_restored_in_its_kernel(project):
    project.write_file("site-packages/plugin.py", "import sensors\nsensors.gain = 2")
    project.write_file(
        "site-packages/sensors.py", "gain = 1\ndef get_gain():\n  import plugin\n  return gain"
    )
    cells = ["import sensors, time", "time.sleep(1.1)\nprint(sensors.get_gain())"]
    save_notebook(project, cells)
    with open_kernel(project) as kernel:
        statuses = [run_cells(kernel, project, cells)[1].status for _ in range(3)]
        assert statuses == ["executed", "restored", "restored"]
        assert run_cells(kernel, project, [*cells, cells[1]])[2].status == "executed"
        kernel.execute_cell("sensors.gain = 3")
        assert run_cells(kernel, project, cells)[1].text == "3\n"

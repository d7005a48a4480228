"""What JupyterLab shows in headless Chromium.

The tests that use `server` go through JupyterHub's proxy if it is installed, and their ids say so.
Set RECELL_SCREENSHOT_DIRECTORY to keep the screenshots.
"""

import json
import os
import re
import shutil
import uuid
from pathlib import Path
from typing import NamedTuple

import pytest

from examples.heatwaves.generate_data import generate_data
from tests.support.blocking_task import BLOCKING_TASK
from tests.support.cluster import LocalCluster, run_cluster, wait_until
from tests.support.jupyterlab import CODE_CELLS, PANEL, PROXY_COMMAND, NotebookPage, open_page, run_jupyterlab
from tests.support.notebooks import build_notebook

pytest.importorskip("playwright.sync_api")
pytest.importorskip("jupyterlab")
pytestmark = pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "heatwaves" / "heatwaves.ipynb"
CELL_COUNT = 15
KERNEL_SPECIFICATION = {"name": "recell", "display_name": "Python (recell)", "language": "python"}


class Server(NamedTuple):
    url: str
    directory: Path
    ignored_directory: Path
    cluster: LocalCluster


@pytest.fixture(scope="module", params=["proxied" if shutil.which(PROXY_COMMAND) else "direct"])
def server(request, tmp_path_factory):
    """JupyterLab, whose kernels use a private cluster with three slots."""
    root = tmp_path_factory.mktemp("jupyterlab")
    directory, ignored_directory = root / "project", root / "ignored"
    directory.mkdir()
    ignored_directory.mkdir()
    with run_cluster(root / "cluster", "--stores", 2, "--workers", 3) as cluster:
        environment = {
            "RECELL_CLUSTER": str(cluster.cluster_file),
            "RECELL_IGNORE_PATHS": str(ignored_directory),
        }
        with run_jupyterlab(directory, environment, is_proxied=request.param == "proxied") as url:
            yield Server(url, directory, ignored_directory, cluster)


@pytest.fixture
def signal_path(server):
    """The file whose creation lets the tasks of BLOCKING_TASK finish."""
    path = server.ignored_directory / uuid.uuid4().hex
    yield path
    path.touch()


@pytest.fixture
def open_notebook(server):
    def open_sources(*sources):
        document = build_notebook(sources) | {"nbformat_minor": 5}
        document["metadata"]["kernelspec"] = KERNEL_SPECIFICATION
        for cell in document["cells"]:
            cell["id"] = uuid.uuid4().hex
        path = server.directory / f"{uuid.uuid4().hex}.ipynb"
        path.write_text(json.dumps(document))
        return NotebookPage(page, server.url.format(path.name))

    with open_page(height=3000) as page:
        yield open_sources


def run_all_cells(page):
    """Return each code cell's status and other outputs, once every cell is saved."""
    page.evaluate("async () => { await jupyterapp.commands.execute('notebook:run-all-cells') }")
    get_outputs = f"{CODE_CELLS}.map(cell => cell.model.outputs.toJSON())"
    page.wait_for_function(f"{get_outputs}.every(items => items.some(item => item.metadata?.recell?.status))")
    statuses, outputs = [], []
    for items in page.evaluate(get_outputs):
        (status_line,) = [item for item in items if "recell" in item.get("metadata", {})]
        statuses.append(status_line["metadata"]["recell"]["status"])
        outputs.append([item for item in items if item is not status_line])
    return statuses, outputs


def save_screenshot(page, index, path):
    page.evaluate(f"{PANEL}.content.scrollToCell({CODE_CELLS}[{index - 1}], 'start')")
    page.wait_for_timeout(500)
    page.screenshot(path=path)


def test_edit_after_restart_restores_the_first_eight_cells(cluster, tmp_path):
    screenshot_directory = Path(os.environ.get("RECELL_SCREENSHOT_DIRECTORY", tmp_path))
    directory = tmp_path / "project"
    generate_data(directory / "data", file_count=400, seed=int.from_bytes(os.urandom(3)))
    document = json.loads(EXAMPLE_PATH.read_text())
    document["metadata"]["kernelspec"] = KERNEL_SPECIFICATION
    (directory / EXAMPLE_PATH.name).write_text(json.dumps(document))
    with run_jupyterlab(directory, {}) as url, open_page() as page:
        notebook = NotebookPage(page, url.format(EXAMPLE_PATH.name))
        _, first_outputs = run_all_cells(page)

        notebook.restart_kernel()
        assert run_all_cells(page) == (["restored"] * CELL_COUNT, first_outputs)
        assert "image/png" in first_outputs[-1][-1]["data"]
        save_screenshot(page, 14, screenshot_directory / "jupyterlab-restored.png")

        notebook.restart_kernel()
        notebook.set_source(9, "threshold = 32.25  # degrees Celsius")
        statuses, outputs = run_all_cells(page)
        assert statuses == ["restored"] * 8 + ["executed"] * 7
        assert outputs[:8] == first_outputs[:8]
        save_screenshot(page, 8, screenshot_directory / "jupyterlab.png")


def test_out_of_date_cells_and_variables_dropped_by_a_failed_update_are_named(open_notebook):
    notebook = open_notebook("x = 1", "y = x * 10", "print(x, y)", "%recell outdated", "%recell update")
    notebook.run_cells(1, 2, 3)
    notebook.set_source(1, "x = 5")
    notebook.run_cells(1, 3, 4)
    assert "5 10" in notebook.wait_for_text(3, "cell 2, which is out of date (x: 1 -> 5)")
    notebook.wait_for_text(4, "Cell 2: x: 1 -> 5")

    notebook.set_source(1, "x = 1 / 0")
    notebook.save_notebook()
    notebook.run_cells(5)
    assert "ZeroDivisionError" in notebook.wait_for_text(5, "the kernel no longer has x, y")


def test_progress_expires_after_a_reload_and_after_a_restart(open_notebook, server, signal_path):
    definition = BLOCKING_TASK.format(signal_path=str(signal_path))
    notebook = open_notebook(
        definition, "squares = square.map(range(100))", "%recell status", "more = square.map(range(110))"
    )
    notebook.run_cells(1)
    notebook.page.evaluate(f"""() => {{
        window.statusLines = [];
        const outputs = {CODE_CELLS}[1].model.outputs;
        outputs.changed.connect(() => statusLines.push(JSON.stringify(outputs.toJSON())));
    }}""")
    notebook.run_cells(2)
    notebook.wait_for_text(2, "60 tasks left, 3 running, 40 reused")
    assert max(map(int, re.findall(r"(\d+) running", notebook.page.evaluate("statusLines.join()")))) == 3

    notebook.save_notebook()
    notebook.reload_page()
    assert "running" not in notebook.wait_for_text(2, "when 40 of 100 tasks were saved")
    notebook.run_cells(3)
    status_text = notebook.wait_for_text(3, "The last checkpoint")
    assert "40 of 100 tasks saved" in status_text and "3 running" in status_text
    wait_until(lambda: "cell [2]: running" in server.cluster.run_recell("status").stdout)

    notebook.run_cells(4)
    notebook.wait_for_text(4, "70 tasks left")
    notebook.restart_kernel()
    assert "running" not in notebook.wait_for_text(4, "when 40 of 110 tasks were saved")
    signal_path.touch()
    wait_until(
        lambda: server.cluster.run_recell("status").stdout == "No cell is running\nNo task is running\n"
    )
    notebook.run_cells(3)
    assert "No cell is running\nNo task is running" in notebook.wait_for_text(3, "has 1 cell(s)")


def test_rerun_after_an_interrupt_and_unread_task_failure(open_notebook, signal_path):
    notebook = open_notebook(
        BLOCKING_TASK.format(signal_path=str(signal_path)),
        "sum(square.map(range(41)).result())",
        "@recell.task\ndef invert(number):\n    return 1 / (number - 7)\n\ninverses = invert.map(range(10))",
    )
    notebook.run_cells(1)
    notebook.start_cell(2)
    notebook.wait_for_text(2, "1 running")
    notebook.interrupt_kernel()
    notebook.wait_for_reply()
    notebook.wait_for_text(2, "KeyboardInterrupt")
    signal_path.touch()
    notebook.run_cells(2)
    text = notebook.wait_for_text(2, "executed in")
    assert "22140" in text and "every time" not in text
    notebook.run_cells(2)
    notebook.wait_for_text(2, "restored")

    notebook.run_cells(3)
    text = notebook.wait_for_text(3, "1 call(s) of invert failed")
    assert "invert(7)" in text and "ZeroDivisionError" in text


def test_cell_reports_an_outage_and_finishes_after_it(open_notebook, server):
    notebook = open_notebook("first = 20", "first + 22")
    notebook.run_cells(1)
    server.cluster.kill_nodes()
    try:
        notebook.start_cell(2)
        notebook.wait_for_text(2, "the cluster is unavailable")
    finally:
        server.cluster.start()
    text = notebook.wait_for_text(2, "executed in")
    assert "42" in text and "unavailable" not in text

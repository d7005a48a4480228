"""The heatwave example in JupyterLab, in headless Chromium: run all, restart, edit cell 9, run all.

Set RECELL_SCREENSHOT_DIRECTORY to keep the screenshots.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from examples.heatwaves.generate_data import generate_data
from tests.support.cluster import wait_until
from tests.support.kernels import JUPYTER_DATA_DIRECTORY

playwright = pytest.importorskip("playwright.sync_api")
pytest.importorskip("jupyterlab")
pytestmark = pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "heatwaves" / "heatwaves.ipynb"
CELL_COUNT = 15
CHROMIUM_ARGUMENTS = [
    "--no-proxy-server",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]
GET_CODE_CELLS = (
    "[...jupyterapp.shell.currentWidget.content.widgets].filter(cell => cell.model.type == 'code')"
)


@pytest.fixture
def notebook_url(cluster, tmp_path):
    directory = tmp_path / "project"
    generate_data(directory / "data", file_count=400, seed=int.from_bytes(os.urandom(3)))
    notebook = json.loads(EXAMPLE_PATH.read_text())
    notebook["metadata"]["kernelspec"] = {
        "name": "recell",
        "display_name": "Python (recell)",
        "language": "python",
    }
    (directory / EXAMPLE_PATH.name).write_text(json.dumps(notebook))
    environment = {f"JUPYTER_{kind}_DIR": str(tmp_path / kind) for kind in ("CONFIG", "DATA", "RUNTIME")}
    options = [
        *("--no-browser", "--allow-root", "--ip=127.0.0.1", "--port=0", "--expose-app-in-browser"),
        *("--LabApp.news_url=None", "--LabApp.extension_manager=readonly"),
        "--LabApp.check_for_updates_class=jupyterlab.NeverCheckForUpdate",
    ]
    with subprocess.Popen(
        [sys.executable, "-m", "jupyterlab", *options],
        cwd=directory,
        env={**os.environ, **environment, "JUPYTER_PATH": str(JUPYTER_DATA_DIRECTORY)},
    ) as server:
        try:
            server_file = tmp_path / "RUNTIME" / f"jpserver-{server.pid}.json"
            wait_until(lambda: server_file.exists() and server_file.stat().st_size)
            details = json.loads(server_file.read_text())
            yield f"http://127.0.0.1:{details['port']}/doc/tree/{EXAMPLE_PATH.name}?token={details['token']}"
        finally:
            server.terminate()


def run_all_cells(page):
    """Return each code cell's status and other outputs, once every cell is saved."""
    page.evaluate("async () => { await jupyterapp.commands.execute('notebook:run-all-cells') }")
    get_outputs = f"{GET_CODE_CELLS}.map(cell => cell.model.outputs.toJSON())"
    page.wait_for_function(f"{get_outputs}.every(items => items.some(item => item.metadata?.recell?.status))")
    statuses, outputs = [], []
    for items in page.evaluate(get_outputs):
        (status_line,) = [item for item in items if "recell" in item.get("metadata", {})]
        statuses.append(status_line["metadata"]["recell"]["status"])
        outputs.append([item for item in items if item is not status_line])
    return statuses, outputs


def save_screenshot(page, index, path):
    cell = f"{GET_CODE_CELLS}[{index - 1}]"
    page.evaluate(f"jupyterapp.shell.currentWidget.content.scrollToCell({cell}, 'start')")
    page.wait_for_timeout(500)
    page.screenshot(path=path)


def test_edit_after_restart_restores_the_first_eight_cells(notebook_url, tmp_path):
    screenshot_directory = Path(os.environ.get("RECELL_SCREENSHOT_DIRECTORY", tmp_path))
    restart = "jupyterapp.shell.currentWidget.sessionContext.restartKernel()"
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"), args=CHROMIUM_ARGUMENTS)
        page = browser.new_page(viewport={"width": 1150, "height": 1000})
        page.set_default_timeout(180_000)
        page.goto(notebook_url)
        page.wait_for_function("window.jupyterapp?.shell.currentWidget?.sessionContext?.isReady")
        page.evaluate("jupyterapp.shell.collapseLeft()")
        page.get_by_role("button", name="No", exact=True).click()  # Declines the news notification.
        _, first_outputs = run_all_cells(page)

        page.evaluate(restart)
        assert run_all_cells(page) == (["restored"] * CELL_COUNT, first_outputs)
        assert "image/png" in first_outputs[-1][-1]["data"]
        save_screenshot(page, 14, screenshot_directory / "jupyterlab-restored.png")

        page.evaluate(restart)
        page.evaluate(
            f"{GET_CODE_CELLS}[8].model.sharedModel.setSource('threshold = 32.25  # degrees Celsius')"
        )
        statuses, outputs = run_all_cells(page)
        assert statuses == ["restored"] * 8 + ["executed"] * 7
        assert outputs[:8] == first_outputs[:8]
        save_screenshot(page, 8, screenshot_directory / "jupyterlab.png")

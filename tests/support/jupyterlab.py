"""JupyterLab in headless Chromium, optionally behind JupyterHub's proxy. Everything listens on loopback."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import psutil

from tests.support.cluster import reserve_port, wait_until
from tests.support.kernels import JUPYTER_DATA_DIRECTORY, RESERVED_PORT_VARIABLES

PROXY_COMMAND = "configurable-http-proxy"
CHROMIUM_ARGUMENTS = [
    "--no-proxy-server",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]
PANEL = "jupyterapp.shell.currentWidget"
CODE_CELLS = f"[...{PANEL}.content.widgets].filter(cell => cell.model.type == 'code')"


@contextlib.contextmanager
def open_page(width: int = 1150, height: int = 1000) -> Iterator:
    from playwright.sync_api import sync_playwright

    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"), args=CHROMIUM_ARGUMENTS)
        page = browser.new_page(viewport={"width": width, "height": height})
        page.set_default_timeout(180_000)
        yield page


@contextlib.contextmanager
def run_process(command: list[str], **options) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def run_proxy(target_port: int) -> Iterator[int]:
    """Yield the port of a configurable-http-proxy that forwards to `target_port`."""
    with tempfile.TemporaryDirectory() as socket_directory:
        port = reserve_port()
        options = [
            *("--ip=127.0.0.1", f"--port={port}", f"--api-socket={socket_directory}/api", "--log-level=warn"),
            f"--default-target=http://127.0.0.1:{target_port}",
        ]
        with run_process([PROXY_COMMAND, *options]) as proxy:
            wait_until(lambda: psutil.Process(proxy.pid).net_connections("tcp"), background=proxy)
            yield port


@contextlib.contextmanager
def run_jupyterlab(directory: Path, environment: dict[str, str], is_proxied: bool = False) -> Iterator[str]:
    """Serve `directory`, and yield a URL in which `{}` stands for a notebook's file name."""
    base_url = "/user/alice/" if is_proxied else "/"
    directories = {
        f"JUPYTER_{kind}_DIR": str(directory.parent / kind) for kind in ("CONFIG", "DATA", "RUNTIME")
    }
    environment = {**os.environ, **environment, **directories, "JUPYTER_PATH": str(JUPYTER_DATA_DIRECTORY)}
    environment |= RESERVED_PORT_VARIABLES
    settings_directory = directory.parent / "CONFIG/lab/user-settings/@jupyterlab/apputils-extension"
    settings_directory.mkdir(parents=True)
    (settings_directory / "notification.jupyterlab-settings").write_text('{"fetchNews": "false"}')
    options = [
        *("--no-browser", "--allow-root", "--ip=127.0.0.1", "--port=0", "--expose-app-in-browser"),
        *(
            "--LabApp.news_url=None",
            "--LabApp.extension_manager=readonly",
            f"--ServerApp.base_url={base_url}",
        ),
        "--LabApp.check_for_updates_class=jupyterlab.NeverCheckForUpdate",
    ]
    with run_process(
        [sys.executable, "-m", "jupyterlab", *options], cwd=directory, env=environment
    ) as server:
        server_file = directory.parent / "RUNTIME" / f"jpserver-{server.pid}.json"
        wait_until(lambda: server_file.exists() and server_file.stat().st_size, background=server)
        details = json.loads(server_file.read_text())
        with run_proxy(details["port"]) if is_proxied else contextlib.nullcontext(details["port"]) as port:
            yield f"http://127.0.0.1:{port}{base_url}doc/tree/{{}}?token={details['token']}"


class NotebookPage:
    """One open notebook. Indexes count its code cells from 1."""

    def __init__(self, page, url: str) -> None:
        self.page = page
        page.goto(url)
        self._wait_for_kernel()

    def reload_page(self) -> None:
        self.page.reload()
        self._wait_for_kernel()

    def restart_kernel(self) -> None:
        self.page.evaluate(f"{PANEL}.sessionContext.restartKernel()")

    def interrupt_kernel(self) -> None:
        self.page.evaluate(f"{PANEL}.sessionContext.session.kernel.interrupt()")

    def save_notebook(self) -> None:
        self.page.evaluate(f"{PANEL}.context.save()")

    def set_source(self, index: int, source: str) -> None:
        self.page.evaluate(f"source => {CODE_CELLS}[{index - 1}].model.sharedModel.setSource(source)", source)

    def start_cell(self, index: int) -> None:
        self.page.evaluate(f"""() => {{
            const cell = {CODE_CELLS}[{index - 1}];
            cell.model.outputs.clear();
            {PANEL}.content.activeCellIndex = {PANEL}.content.widgets.indexOf(cell);
            window.execution = jupyterapp.commands.execute('notebook:run-cell');
        }}""")

    def wait_for_reply(self) -> None:
        self.page.evaluate("async () => { await window.execution }")

    def run_cells(self, *indexes: int) -> None:
        for index in indexes:
            self.start_cell(index)
            self.wait_for_reply()

    def wait_for_text(self, index: int, expected_text: str) -> str:
        """Return the visible text of a cell's outputs, once it contains `expected_text`."""
        from playwright.sync_api import expect

        outputs = self.page.locator(".jp-CodeCell .jp-Cell-outputArea").nth(index - 1)
        expect(outputs).to_contain_text(expected_text, use_inner_text=True, timeout=90_000)
        return outputs.inner_text()

    def _wait_for_kernel(self) -> None:
        self.page.wait_for_function("window.jupyterapp?.shell.currentWidget?.sessionContext?.isReady")
        self.page.evaluate("jupyterapp.shell.collapseLeft()")

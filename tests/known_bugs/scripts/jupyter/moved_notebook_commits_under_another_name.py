"""After a notebook is moved and its kernel restarted, the kernel commits its variables as those of another notebook.

Trigger: in Jupyter Server, move analysis.ipynb to old/, create a new analysis.ipynb, and restart the first kernel.
Cause: notebook/jupyter/saved_notebook.py, `SavedNotebook.__init__`, joins the base name of JPY_SESSION_NAME to the
working directory, which a restart keeps, although the server has updated that variable to the new path.
Extra packages: jupyter_server, httpx.
"""

import os
import subprocess
import time

import httpx
from harness import IS_CONTROL, TIMEOUT, run_scenario, wait_until
from jupyter_client import BlockingKernelClient


def execute_cell(site, session, source):
    client = BlockingKernelClient()
    client.load_connection_file(str(site.root / f"jupyter/kernel-{session['kernel']['id']}.json"))
    client.start_channels()
    time.sleep(2)
    client.wait_for_ready(TIMEOUT)
    for code in (source, "%recell status"):  # The magic waits for the commit.
        client.execute(code, reply=True, timeout=TIMEOUT)
    client.stop_channels()


def create_notebook(site, api, source):
    site.write_notebook([source])
    request = {
        "path": "analysis.ipynb",
        "name": "analysis.ipynb",
        "type": "notebook",
        "kernel": {"name": "recell"},
    }
    session = api.post("sessions", json=request).raise_for_status().json()
    execute_cell(site, session, source)
    return session


def get_results(site):
    socket_path, token = str(site.root / "server.sock"), os.urandom(16).hex()
    server = subprocess.Popen(
        [
            "jupyter",
            "server",
            "--allow-root",
            "--no-browser",
            f"--sock={socket_path}",
            "--ServerApp.jpserver_extensions={'jupyterlab': False, 'jupyter_lsp': False}",
        ],
        cwd=site.directory,
        env=site.environment | {"JUPYTER_TOKEN": token},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_until(lambda: os.path.exists(socket_path))
    time.sleep(1)
    api = httpx.Client(
        transport=httpx.HTTPTransport(uds=socket_path),
        base_url="http://localhost/api/",
        headers={"Authorization": f"token {token}"},
        timeout=TIMEOUT,
    )
    session = create_notebook(site, api, "study = 'old'")
    (site.directory / "old").mkdir()
    api.patch("contents/analysis.ipynb", json={"path": "old/analysis.ipynb"}).raise_for_status()
    api.patch(
        f"sessions/{session['id']}", json={"path": "old/analysis.ipynb", "name": "analysis.ipynb"}
    ).raise_for_status()
    time.sleep(4)
    create_notebook(site, api, "study = 'new'")
    if not IS_CONTROL:
        api.post(f"kernels/{session['kernel']['id']}/restart").raise_for_status()
    execute_cell(site, session, "study = 'old'")
    actual = site.evaluate_in_checkpoint("checkpoint['study']")
    server.terminate()
    server.wait(TIMEOUT)
    return "new", actual


run_scenario(get_results)

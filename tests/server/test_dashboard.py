"""The dashboard in a real browser, behind a proxy that strips a URL prefix as JupyterHub's does."""

import contextlib
import http.client
import http.server
import os
import shutil
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.blocking_task import BLOCKING_TASK
from tests.support.cluster import RECELL_COMMAND, wait_until
from tests.support.jupyterlab import open_page
from tests.support.notebooks import Project

TOKEN = "dashboard-test-token"
PREFIX = "/user/alice/proxy/8000"
MARKUP = "<img id=injected src=x>"


@pytest.fixture(scope="module")
def dashboard_address(cluster):
    environment = {**os.environ, "RECELL_DASHBOARD_TOKEN": TOKEN}
    with subprocess.Popen(
        [*RECELL_COMMAND, "dashboard"], env=environment, stdout=subprocess.PIPE, text=True
    ) as process:
        yield urllib.parse.urlsplit(process.stdout.readline()).netloc
        process.terminate()


@pytest.fixture
def proxy_url(dashboard_address):
    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if not self.path.startswith(PREFIX):
                return self.send_error(404)
            response, body = send_request(
                dashboard_address, self.path.removeprefix(PREFIX), dict(self.headers)
            )
            self.send_response_only(response.status)
            for header in response.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        yield f"http://127.0.0.1:{proxy.server_port}{PREFIX}"
        proxy.shutdown()


def send_request(address, path, headers=None, method="GET"):
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response, response.read()


def render_page(url, profile_directory):
    features = ("gpu", "quic", "background-networking", "component-update", "sync")
    command = [
        *(
            "chromium",
            "--headless",
            "--no-first-run",
            "--no-proxy-server",
            f"--user-data-dir={profile_directory}",
        ),
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(f"--disable-{feature}" for feature in features),
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ]
    return subprocess.run([*command, "--dump-dom", url], capture_output=True, text=True, check=True).stdout


def test_every_page_needs_the_token(dashboard_address):
    authorization = {"Authorization": f"Bearer {TOKEN}"}
    for path in ("/", "/metrics", "/notebook?name=a", "/profile?name=a", "/?recell_token=wrong%C3%A9"):
        assert send_request(dashboard_address, path)[0].status == 403
    assert b"recell_node_up" in send_request(dashboard_address, "/metrics", authorization)[1]
    assert send_request(dashboard_address, "/notebook?name=absent", authorization)[0].status == 404
    assert send_request(dashboard_address, "/", authorization, method="POST")[0].status == 405


@pytest.mark.parametrize(
    ("source", "status"),
    [("raise KeyError('private' + ' text')", "failed"), ("import os, time\nWAIT\nos._exit(1)", "unfinished")],
)
def test_run_that_ended_early_is_marked(dashboard_address, tmp_path, source, status):
    project, headers = Project(tmp_path), {"Authorization": f"Bearer {TOKEN}"}
    command = [*map(str, RECELL_COMMAND), "log", project.name]
    wait_for_commit = f"import subprocess\nwhile subprocess.call({command}): time.sleep(0.1)"
    project.run(["x = 1", source.replace("WAIT", wait_for_commit), "x"], exit_code=1)

    overview = send_request(dashboard_address, "/", headers)[1].decode()
    notebook = send_request(dashboard_address, f"/notebook?name={project.name}", headers)[1].decode()
    assert f'{project.name}</a> <span class="failed">cell 2 {status}<' in overview
    assert f'Cell 2 <span class="{status}">' in notebook and 'Cell 3 <span class="skipped">' in notebook
    assert ("KeyError" in notebook) == (status == "failed") and "private text" not in notebook
    assert f"(cell 2 {status})" in project.run_command("log", project.name).stdout

    project.run(["x = 1", "raise SystemExit(0)", "x"])
    assert project.run_command("log", project.name).stdout.count("(cell") == 1


@pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")
def test_browser_shows_reuse_and_keeps_markup_as_text(proxy_url, tmp_path):
    project = Project(tmp_path)
    project.name += MARKUP
    for threshold in (30, 32):
        project.run([f"values = [31, 33]  # {MARKUP}", f"threshold = {threshold}", "max(values) - threshold"])

    overview = render_page(f"{proxy_url}/?recell_token={TOKEN}", tmp_path / "profile")
    query = urllib.parse.urlencode({"name": project.name, "recell_token": TOKEN})
    notebook = render_page(f"{proxy_url}/notebook?{query}", tmp_path / "profile")

    assert "store-0" in overview and "64 of 64 partitions" in overview and "1 of 3" in overview
    assert notebook.count('<g class="restored"') == 1 and notebook.count("<path") == 2
    assert "30 -&gt; 32" in notebook
    for page in (overview, notebook):
        assert "&lt;img id=injected" in page and "<img" not in page


@pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")
def test_running_cell_and_task_reuse_are_readable_on_a_phone(dashboard_address, proxy_url, tmp_path):
    pytest.importorskip("playwright.sync_api")
    project, signal_path = Project(tmp_path), tmp_path / "ignored" / "signal"
    signal_path.parent.mkdir()
    project.environment["RECELL_IGNORE_PATHS"] += f":{signal_path.parent}"
    cells = [BLOCKING_TASK.format(signal_path=str(signal_path)), "squares = square.map(range(41))"]
    notebook_path = "/notebook?" + urllib.parse.urlencode({"name": project.name})

    def check_page(path, expected_text):
        headers = {"Authorization": f"Bearer {TOKEN}"}
        wait_until(lambda: expected_text in send_request(dashboard_address, path, headers)[1].decode())
        page.goto(f"{proxy_url}{path}&recell_token={TOKEN}")
        assert page.evaluate("document.documentElement.scrollWidth") <= 390
        heights = "items => items.map(item => item.getBoundingClientRect().height).filter(Boolean)"
        assert min(page.locator("span, td, text").evaluate_all(heights)) >= 14
        return page.inner_text("body")

    with open_page(390, 800) as page, ThreadPoolExecutor() as executor:
        run = executor.submit(project.run, cells)
        try:
            for path in ("/?", notebook_path):
                assert "cell 2 of 2" in check_page(path, "40 of 41 tasks saved (40 reused, 0 executed)")
        finally:
            signal_path.touch()
        run.result()
        check_page(notebook_path, "40 of 41 tasks reused")
        check_page("/?", "No cell is running")


@pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")
def test_browser_shows_the_profile_and_keeps_markup_as_text(dashboard_address, proxy_url, tmp_path):
    pytest.importorskip("playwright.sync_api")
    project = Project(tmp_path)
    project.name += MARKUP
    definition = (
        f"import recell, time\n@recell.task(name={MARKUP!r})\n"
        "def pause(duration, text):\n    COUNT('task')\n    time.sleep(duration)"
    )
    maps = [f"pause.map({items}, [{MARKUP!r}] * 4).result();" for items in ([0.02, 0.03, 0.04, 2.0], [0.05])]
    project.run([definition, *maps])
    headers = {"Authorization": f"Bearer {TOKEN}"}
    assert send_request(dashboard_address, "/profile?name=absent", headers)[0].status == 404

    with open_page(390, 800) as page:
        page.goto(f"{proxy_url}/?recell_token={TOKEN}")
        page.locator("#profiles").get_by_text(project.name).click()
        assert page.locator("#functions td").all_inner_texts()[:3] == [MARKUP, "5", "0"]
        assert page.locator("#slowest-tasks td").first.inner_text() == f"{MARKUP}(2.0, {MARKUP!r})"
        assert page.locator("#cells td:first-child").all_inner_texts() == ["cell 2", "cell 3"]
        first, second = (item.bounding_box() for item in page.locator("#timeline rect:first-child").all())
        assert first["width"] > 10 and first["x"] + first["width"] <= second["x"] + 1
        assert page.locator("#timeline-2 .cores path").first.bounding_box()["height"] > 50
        assert "(2.0, " in page.inner_text("#timeline-2") and page.locator("#timeline-3 .worker").count() == 1
        assert page.evaluate("document.documentElement.scrollWidth") <= 390
        assert not page.locator("img").count()

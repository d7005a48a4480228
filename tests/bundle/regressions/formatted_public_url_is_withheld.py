"""A partner repeats the tasks that read public URLs which the notebook's source formats, and fails without the server.

Promise: after importing a bundle, a partner sees identical results in minutes.
Trigger: a task reads f'{server}/precip{year}.csv'. The partner cannot reach that server.
Cause: bundle/private_urls.py takes `precip2020` for one unknown word, although the source shows both of its parts.
Control: the name is precip_{year}.csv.
"""

import functools
import http.server
import threading

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


class VersionedHandler(http.server.SimpleHTTPRequestHandler):
    def end_headers(self):
        self.send_header("ETag", '"1"')
        super().end_headers()


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    prefix = "precip_" if is_control else "precip"
    for year in (2020, 2021):
        write_file(workspace.root / f"archive/{prefix}{year}.csv", str(year))
    handler = functools.partial(VersionedHandler, directory=workspace.root / "archive")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/{prefix}{{year}}.csv"
        sources = [
            "import fsspec, recell",
            f"@recell.task\ndef read_year(year):\n    return int(fsspec.filesystem('http').cat_file(f{url!r}))",
            "print(read_year.map([2020, 2021]).result())",
        ]
        author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
        author.require_command("export", "lab/heat", workspace.root / "bundle")
        server.shutdown()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    actual = [cell["status"] for cell in partner.run_notebook(partner.directory / "heat.ipynb").cells]
    return ["restored"] * 3, actual, actual == ["restored"] * 3


run_in(Sites, run_scenario, IS_CONTROL)

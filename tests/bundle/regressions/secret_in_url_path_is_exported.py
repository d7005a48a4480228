"""A bundle, or with --store the store, holds a secret that is part of a URL's path.

Cause: tracing/observations/urls.py recognized credentials only in the user information and the query.
--control has the secret in the query.
"""

# cases: default --store

import http.server
import sys
import threading

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SECRET = "qzjxkvwp73914628"


class Handler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.send_response(200)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", "4")
        self.end_headers()

    def do_GET(self):
        self.do_HEAD()
        self.wfile.write(b"14.2")


def get_results(site):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    path = f"mean.txt?token={SECRET}" if IS_CONTROL else f"{SECRET}/mean.txt"
    (site.directory / "url.txt").write_text(f"http://127.0.0.1:{server.server_port}/{path}")
    site.require_run(
        Run(["import fsspec", "print(fsspec.filesystem('http').cat_file(open('url.txt').read()))"])
    )
    site.get_output("recell", "export", "analysis", site.root / "bundle")
    directory = site.root / ("recell" if "--store" in sys.argv else "bundle")
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return [], [path.name for path in paths if SECRET.encode() in path.read_bytes()]


run_in(ReferenceSite, get_results)

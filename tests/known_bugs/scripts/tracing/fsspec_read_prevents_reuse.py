"""After `with fsspec.open(url) as file`, that cell and every cell below it execute in every run.

Promise: docs/inputs.md: an fsspec read over HTTP or S3 reruns only when its ETag changes.
Trigger: the server keeps connections alive, as HTTP/1.1 servers do, and a variable holds the closed file.
Cause: the idle thread fsspecIO reaches objects that the variable's file system holds too, so
`BackgroundWork.capture_jobs` counts it as active, and all later cells "overlapped with the thread fsspecIO".
Control: the read is inside a function, so no variable holds the file or the file system.
That case is fixed; see tests/notebook/test_fsspec_variables.py.

`--simplecache`: a task that opens "simplecache::" + url executes in every run, and so does its cell.
Cause: its inputs include the absence of a file in fsspec's temporary directory, which the task then publishes.
Control: the task opens the URL without the cache.
"""

import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

BODY = b"287.5"


class ObjectHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_HEAD(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(BODY)))
        self.send_header("ETag", '"1"')
        self.end_headers()

    def do_GET(self):
        self.do_HEAD()
        self.wfile.write(BODY)

    def log_message(self, *arguments):
        pass


def create_read_cell(endpoint):
    if "--simplecache" in sys.argv:
        prefix = "" if IS_CONTROL else "simplecache::"
        return (
            "@recell.task\ndef read_value(url):\n    with fsspec.open(url) as file:\n"
            "        return float(file.read())\n"
            f"value = read_value.submit('{prefix}{endpoint}/bucket/tas.txt').result()"
        )
    lines = [f"with fsspec.open('{endpoint}/bucket/tas.txt') as file:", "    value = float(file.read())"]
    if IS_CONTROL:
        lines = [
            "def read_value():",
            *(f"    {line}" for line in lines),
            "    return value",
            "value = read_value()",
        ]
    return "\n".join(lines)


def get_results(site):
    server = ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    read_cell = create_read_cell(f"http://127.0.0.1:{server.server_port}")
    site.write_notebook(["import fsspec, recell", read_cell, "total = sum(range(10))", "print(value, total)"])
    for _ in range(3):
        output, statuses = site.run_notebook()
        if output != "287.5 45":
            raise SetupError(output)
    return ["restored"] * 4, statuses


run_in(JupyterSite, get_results)

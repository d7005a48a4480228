"""A result computed from a short S3 or HTTP error is saved under the object's valid ETag and restored for good.

Trigger: the server answers one GET with 503. fsspec's `exists` turns that into False, so the notebook, which has
no `try`, omits one year. With `--s3`, GETs of one object fail with 503 SlowDown during the first run, and a task
skips files that raise OSError. After the server has recovered, `recell run` restores the incomplete total.
Cause: tracing/hooks/network.py:_read_object, _open_object and _read_open_object record the version from a separate
HEAD request and exempt the real request from volatility, whatever its status or exception.
Control: the server sends no error.
Extra packages: aiohttp, fsspec; s3fs for `--s3`.
"""

import sys

from harness import IS_CONTROL, run_scenario

IS_S3 = "--s3" in sys.argv
HTTP_CELLS = [
    "import fsspec",
    "fs = fsspec.filesystem('http')\n"
    "urls = [f'SERVER/bucket/{year}' for year in (2001, 2002, 2003)]\n"
    "print('total', sum(int(fs.cat(url)) for url in urls if fs.exists(url)))",
]
S3_CELLS = [
    """import fsspec, recell
@recell.task
def read_year(year):
    try:
        return int(fsspec.filesystem('s3').cat_file(f'bucket/{year}'))
    except OSError:
        return 0""",
    "print('total', sum(read_year.map([2001, 2002, 2003]).result()))",
]


def run_after_error(workspace):
    server, statuses = workspace.server, [] if IS_CONTROL else [503] * (10_000 if IS_S3 else 1)
    server.objects.update({"bucket/2001": b"1", "bucket/2002": b"20", "bucket/2003": b"300"})
    workspace.environment["AWS_MAX_ATTEMPTS"] = "1"

    def send_error(handler):
        if statuses and (handler.command, handler.path) == ("GET", "/bucket/2002"):
            return handler.send_body(statuses.pop(), b"<Error><Code>SlowDown</Code><Message>busy</Message></Error>")

    server.intercept_request = send_error
    cells = [source.replace("SERVER", server.url) for source in (S3_CELLS if IS_S3 else HTTP_CELLS)]
    print(workspace.run_cells(cells))
    statuses.clear()
    return "total 321", workspace.run_cells(cells)


run_scenario(run_after_error)

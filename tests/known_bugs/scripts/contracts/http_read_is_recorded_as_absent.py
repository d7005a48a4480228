"""A file that was read over HTTP is recorded as absent, so no change of it ever reruns the cell.

Trigger: the notebook passes its token as fsspec documents, `client_kwargs={"headers": ...}` or
`client_kwargs={"auth": ...}`, and the server answers anonymous requests with 404, as hosts of private
repositories do. With `--no-head` there are no credentials, and the server routes only GET and answers HEAD with 404.
The file then changes, with its ETag.
Cause: tracing/hooks/network.py:_record_version looks for credentials in `file_system.kwargs` but not in
`client_kwargs`. observations/urls.py:_fetch_http_version sends its own anonymous HEAD and maps 404 to
ABSENT_VERSION, which nothing compares with the read that succeeded.
Control: the server answers anonymous requests and HEAD.
Extra packages: aiohttp, fsspec.
"""

import sys

from harness import IS_CONTROL, run_scenario


def run_after_change(workspace):
    server, has_head = workspace.server, "--no-head" not in sys.argv

    def send_not_found(handler):
        is_refused = "Authorization" not in handler.headers if has_head else handler.command == "HEAD"
        return is_refused and not IS_CONTROL and handler.send_body(404)

    server.intercept_request = send_not_found
    options = ", client_kwargs={'headers': {'Authorization': 'Bearer example'}}" if has_head else ""
    cells = [
        "import fsspec",
        f"with fsspec.open('{server.url}/data/stations.csv', 'rt'{options}) as file:\n    text = file.read()",
        "print(text)",
    ]
    server.objects["data/stations.csv"] = b"old stations"
    workspace.run_cells(cells)
    server.objects["data/stations.csv"] = b"corrected stations"
    return workspace.run_python(cells), workspace.run_cells(cells)


run_scenario(run_after_change)

"""A URL that now redirects to another file counts as unchanged if both files have the same ETag.

Trigger: /latest redirects to /v1/grid, and later to /v2/grid. An ETag distinguishes only versions of one resource
(RFC 9110, 8.8.1). nginx and Apache derive it from modification time and size, so grids of equal size that were
unpacked or stamped together share it, as do resources of servers that count revisions.
Cause: tracing/observations/urls.py:_fetch_http_version follows redirects and returns the ETag without the final URL.
Control: the second file has another modification time.
Extra packages: aiohttp, fsspec.
"""

from harness import IS_CONTROL, run_scenario

FILES = {"/v1/grid": (b"grid 1", 1_700_000_000), "/v2/grid": (b"grid 2", 1_700_000_000 + IS_CONTROL)}


def run_after_retargeting(workspace):
    redirect_headers = {"Location": "/v1/grid"}

    def serve_file(handler):
        if handler.path == "/latest":
            return handler.send_body(302, headers=redirect_headers)
        body, modification_time = FILES[handler.path]
        return handler.send_body(200, body, {"ETag": f'"{modification_time:x}-{len(body):x}"'})

    workspace.server.intercept_request = serve_file
    cells = [
        "import fsspec",
        f"print(fsspec.filesystem('http').cat('{workspace.server.url}/latest').decode())",
    ]
    workspace.run_cells(cells)
    redirect_headers["Location"] = "/v2/grid"
    return workspace.run_python(cells), workspace.run_cells(cells)


run_scenario(run_after_retargeting)

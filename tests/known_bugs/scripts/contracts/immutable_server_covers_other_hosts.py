"""Declaring one server immutable hides reads from every other host name at the same IP address.

Trigger: RECELL_IMMUTABLE_URLS names one whole server. A cell reads a changing file from another virtual host at the
same address and port, as sites behind one reverse proxy or CDN are, with a client other than fsspec, urllib,
requests or aiohttp. Here the two hosts are localhost and 127.0.0.1, and the client is curl.
Cause: tracing/observations/urls.py:is_immutable_peer compares only the peer's address and port.
Control: RECELL_IMMUTABLE_URLS is not set.
Extra programs: curl.
"""

from harness import IS_CONTROL, run_scenario


def run_after_change(workspace):
    server = workspace.server
    server.intercept_request = lambda handler: (
        handler.headers["Host"].startswith("localhost") and handler.send_body(200, b"archive")
    )
    if not IS_CONTROL:
        workspace.environment["RECELL_IMMUTABLE_URLS"] = f"http://localhost:{server.server_port}/"
    cells = [
        "import subprocess",
        f"print(subprocess.check_output(['curl', '-s', '{server.url}/live/today'], text=True))",
    ]
    server.objects["live/today"] = b"Monday's forecast"
    workspace.run_cells(cells)
    server.objects["live/today"] = b"Tuesday's forecast"
    return workspace.run_python(cells), workspace.run_cells(cells)


run_scenario(run_after_change)

"""`gc` deletes stored chunks of a committed, attached `--since` import. Its base was imported completely.

Trigger: the partner imports a bundle, attaches its `--since` update from a slow HTTP server, and runs
`prune --keep 1` and `gc` (here with `--keep-unused 0s`) before the copy ends. The update appended to a large value.
Cause: that value's root blob is still only in the attached bundle. `Traversal._trace_blobs` does not read attached
bundles, so it never marks the root's children, which only the store has. Unlike in
gc_cancels_base_of_attached_import.py, the base is not attached and the sweep deletes saved blobs.
Control: the copy finishes before `prune` and `gc`.
"""

import contextlib
import http.server
import re
import threading

from harness import SetupError, run_check, write_notebook

SOURCE = "import random\nseries = random.Random(1).randbytes({size})"
MAX_DELAY = 60


def start_server(directory, slow_paths, is_fast):
    """Serve `directory` with range requests. Copies of `slow_paths` wait for the event `is_fast`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            path = directory / self.path.lstrip("/")
            if not path.is_file():
                return self.send_error(404)
            data, byte_range = path.read_bytes(), self.headers.get("Range")
            if byte_range:
                start, end = map(int, byte_range.removeprefix("bytes=").split("-"))
                data = data[start : end + 1]
                if start == 0 and path in slow_paths:
                    is_fast.wait(MAX_DELAY)
            with contextlib.suppress(OSError):
                self.send_response(206 if byte_range else 200)
                self.send_header("Content-Length", str(len(data)))
                self.end_headers()
                self.wfile.write(data if self.command == "GET" else b"")

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def run_scenario(workspace, is_control):
    author, partner = (workspace.start_site(name, store_count=1) for name in ("author", "partner"))
    directory, is_fast = workspace.root / "bundles", threading.Event()
    for name, size, options in (("base", 20_000_000, []), ("update", 24_000_000, ["--since", directory / "base"])):
        path = write_notebook(author.directory / "heat.ipynb", [SOURCE.format(size=size)])
        author.require_command("run", path, "--name", "lab/heat")
        author.require_command("export", "lab/heat", directory / name, *options)
    manifest = (directory / "update" / "manifest.json").read_text()
    slow_paths = {directory / "update" / name for name in re.findall(r'"data",\s*\[\s*"([^"]+)"', manifest)}
    if not slow_paths:
        raise SetupError("The manifest lists no data pack")
    url = start_server(directory, slow_paths, is_fast)
    partner.require_command("import", f"{url}/base")
    # Any earlier cycle starts a new epoch, so that the update's session does not protect the base's writes.
    partner.require_command("gc")
    if "Attached" not in partner.require_command("import", f"{url}/update", "--attach").stdout:
        raise SetupError("The update was not attached")
    if is_control:
        is_fast.set()
        partner.require_command("import", "--wait")
    partner.require_command("prune", "lab/heat", "--keep", 1)
    partner.require_command("gc", "--keep-unused", "0s")
    is_fast.set()
    print(partner.run_command("import", "--wait").stderr)
    process = partner.run_python("-c", "import recell; print(len(recell.load_checkpoint('lab/heat')['series']))")
    actual = process.stdout.strip() or process.stderr.strip().splitlines()[-1][:200]
    return "24000000", actual, actual == "24000000"


run_check(run_scenario)

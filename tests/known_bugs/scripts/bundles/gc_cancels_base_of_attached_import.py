"""`prune` and `gc` drop the results of a committed, attached import whose base bundle is still being copied.

Trigger: the partner attaches a bundle and then its `--since` update, under the same default name, from a slow HTTP
server. Both bundles stay readable. `prune --keep 1` and a `gc` with default options run before the copy ends.
`import --wait` then fails, and the head checkpoint's variables cannot be loaded.
Cause: cluster/gc/roots.py, `remove_expired_records`, removes an ImportRecord whose namespace no run has. It ignores
that an attached import extends it, so the base is neither copied nor searched any more.
Control: `gc` runs without `prune`.
"""

import contextlib
import http.server
import threading
import time

from harness import SetupError, run_check, write_notebook

# The base has more packs than one store node copies at a time.
SOURCES = [
    "import os, hashlib\nensemble = os.urandom(250_000_000)",
    "print(hashlib.md5(ensemble).hexdigest())",
]
LARGE_READ_SIZE = 500_000
MAX_DELAY = 60


def start_server(directory, is_fast):
    """Serve `directory` with range requests. Large reads wait for the event `is_fast`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            path = directory / self.path.lstrip("/")
            if not path.is_file():
                return self.send_error(404)
            data, byte_range = path.read_bytes(), self.headers.get("Range")
            if byte_range:
                start, end = map(int, byte_range.removeprefix("bytes=").split("-"))
                data = data[start : end + 1]
                if len(data) > LARGE_READ_SIZE:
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
    expected = author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", directory / "base")
    path = write_notebook(author.directory / "heat.ipynb", [*SOURCES, "threshold = 30"])
    author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", directory / "update", "--since", directory / "base")

    url = start_server(directory, is_fast)
    for name in ("base", "update"):
        if "Attached" not in partner.require_command("import", f"{url}/{name}", "--attach").stdout:
            raise SetupError(f"The bundle {name} was not attached")
    if not is_control:
        partner.require_command("prune", "lab/heat", "--keep", 1)
    partner.require_command("gc")
    time.sleep(12)  # The transfer is still in progress when the store node next reads the import records.
    is_fast.set()
    wait_status = partner.run_command("import", "--wait").returncode
    process = partner.run_python(
        "-c",
        "import hashlib, recell; print(hashlib.md5(recell.load_checkpoint('lab/heat')['ensemble']).hexdigest())",
    )
    value = process.stdout.strip() or process.stderr.strip().splitlines()[-1][:120]
    return (
        f"import --wait exit status 0, ensemble {expected}",
        f"import --wait exit status {wait_status}, ensemble {value}",
        wait_status == 0 and value == expected,
    )


run_check(run_scenario)

"""A notebook commits Refs that exist only in an attached bundle, and loses them when the import is deleted.

Trigger: while a bundle is attached from a slow HTTP server, the partner's own notebook takes Refs from it with
`recell.load_checkpoint` and commits. The partner deletes the imported name, and a `gc` with default options runs.
The bundle stays readable, and `import --wait` prints "Every import is durable", but the Refs cannot be read.
Cause: cluster/reachability.py counts attached blobs as saved for any notebook, but `remove_expired_records`
(cluster/gc/roots.py) keeps an import only for runs in its namespace.
Control: the copy finishes before the deletion.
"""

import contextlib
import http.server
import threading
import time

from harness import SetupError, run_check, write_notebook

# The bundle has more packs than one store node copies at a time.
SOURCES = [
    "import os, recell\n@recell.task\ndef simulate_member(index):\n    return os.urandom(10_000_000)",
    "refs = simulate_member.map(range(28))\nrefs.wait()",
]
READER = "import recell; print(sum(map(len, recell.load_checkpoint('own')['refs'].result())))"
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
    author.require_command("run", write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", directory / "heat")
    url = start_server(directory, is_fast)
    if "Attached" not in partner.require_command("import", f"{url}/heat", "--attach").stdout:
        raise SetupError("The bundle was not attached")
    source = "import recell\nrefs = recell.load_checkpoint('lab/heat')['refs']"
    partner.require_command("run", write_notebook(partner.directory / "own.ipynb", [source]), "--name", "own")
    if is_control:
        is_fast.set()
        partner.require_command("import", "--wait")
    partner.require_command("delete", "lab/heat")
    partner.require_command("gc", *["--keep-unused", "0s"] * is_control)
    time.sleep(7)  # The transfer is still in progress when the store node next reads the import records.
    is_fast.set()
    print(partner.run_command("import", "--wait").stdout)
    process = partner.run_python("-c", READER)
    actual = process.stdout.strip() or process.stderr.strip().splitlines()[-1][:200]
    return "280000000", actual, actual == "280000000"


run_check(run_scenario)

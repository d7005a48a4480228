"""A notebook commits Refs that exist only in an attached bundle, and loses them when that import is deleted.

Trigger: the partner attaches a bundle from a slow HTTP server. A notebook of their own keeps
`recell.load_checkpoint("lab/heat")["samples"]`, a RefList, and commits. The imported name is then deleted, and `gc`
runs with default options before the copy ends. The bundle stays readable, and `import --wait` exits with 0.
The partner's own checkpoint can never be read again.
Cause: the commit accepts blobs that only an attached bundle holds (cluster/reachability.py, `exclude_attached`), but
the run is not in the import's namespace. cluster/gc/roots.py, `remove_expired_records`, therefore removes the
ImportRecord, which stops the copy. Listing an import's bases (family S4) does not cover this.
Control: the copy finishes before `delete` and `gc`.
"""

import contextlib
import http.server
import threading
import time

from harness import SetupError, run_check, write_notebook

# The bundle has more packs than one store node copies at a time.
SOURCES = [
    "import hashlib, os, recell\n@recell.task\ndef draw_sample(index):\n    return os.urandom(10_000_000)",
    "samples = draw_sample.map(range(25))",
    "print(hashlib.md5(b''.join(samples.result())).hexdigest())",
]
PARTNER_SOURCES = ["import recell\nsamples = recell.load_checkpoint('lab/heat')['samples']", "print(len(samples))"]
READ_SAMPLES = """
import hashlib, recell
print(hashlib.md5(b"".join(recell.load_checkpoint("partner/study")["samples"].result())).hexdigest())
"""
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
                if len(data) > LARGE_READ_SIZE and not is_fast.wait(MAX_DELAY):
                    is_fast.set()  # A commit may wait for the copy.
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
    author, partner = (workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner"))
    directory, is_fast = workspace.root / "bundles", threading.Event()
    expected = author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", directory / "heat")

    url = start_server(directory, is_fast)
    if "Attached" not in partner.require_command("import", f"{url}/heat", "--attach").stdout:
        raise SetupError("The bundle was not attached")
    path = write_notebook(partner.directory / "study.ipynb", PARTNER_SOURCES)
    partner.require_output(path, "--name", "partner/study")
    if is_control:
        is_fast.set()
        partner.require_command("import", "--wait")
    partner.require_command("delete", "lab/heat")
    partner.require_command("gc")
    time.sleep(7)  # The store node reads the import record every 5 s.
    is_fast.set()
    wait_status = partner.run_command("import", "--wait").returncode
    process = partner.run_python("-c", READ_SAMPLES)
    value = process.stdout.strip() or process.stderr.strip().splitlines()[-1][:160]
    return (
        f"import --wait exit status 0, samples {expected}",
        f"import --wait exit status {wait_status}, samples {value}",
        wait_status == 0 and value == expected,
    )


run_check(run_scenario)

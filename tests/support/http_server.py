"""An HTTP server on loopback. Paths that start with /unversioned have no ETag."""

import contextlib
import hashlib
import re
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@contextlib.contextmanager
def run_http_server(bodies: dict[str, bytes | Callable]) -> Iterator[str]:
    """Serve `bodies` by path, as they are at each request, and yield the base URL.

    A function in `bodies` takes the request handler, and returns a status, headers and a body.
    """

    class RequestHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_HEAD(self) -> bytes:
            body = bodies.get(self.path, b"")
            if callable(body):
                status, headers, body = body(self)
                self.send_response(status)
                for name, value in {"Content-Length": str(len(body)), **headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                return body
            byte_range = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
            self.send_response(404 if self.path not in bodies else 206 if byte_range else 200)
            if not self.path.startswith("/unversioned"):
                self.send_header("ETag", f'"{hashlib.sha256(body).hexdigest()}"')
            body = body[int(byte_range[1]) : int(byte_range[2]) + 1] if byte_range else body
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            return body

        def do_GET(self) -> None:
            self.wfile.write(self.do_HEAD())

        def log_message(self, *arguments: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()

"""Serves a directory over HTTP with strong ETags."""

import contextlib
import functools
import http.server
import threading


class VersionedHandler(http.server.SimpleHTTPRequestHandler):
    def end_headers(self):
        self.send_header("ETag", '"1"')
        super().end_headers()


@contextlib.contextmanager
def serve_directory(directory):
    """Yield the base URL of `directory`."""
    handler = functools.partial(VersionedHandler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()

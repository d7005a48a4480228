"""What an etcd member with an empty disk serves on its client port until it may start."""

import contextlib
import http.server
import os
import socket
import socketserver
import threading
from collections.abc import Iterator

import msgspec

from recell.formats.errors import ClusterError
from recell.rpc.address import join_address
from recell.rpc.credential import Credential, create_tls_context

FORMATION_PATH = "recell/formation"

_SOCKET_TIMEOUT = 2.0
_SHUTDOWN_POLL_INTERVAL = 0.02


class Formation(msgspec.Struct):
    """The nonce of every member of a new cluster. With no `nonces`, it only asks for the receiver's."""

    nonces: list[str] = []


class FormationServer(socketserver.ThreadingTCPServer):
    """`nonce` identifies this process, so a formation that lists it is one in which it has never voted."""

    allow_reuse_address = True
    request_queue_size = 128

    def __init__(self, credential: Credential, host: str, port: int) -> None:
        self.nonce = os.urandom(8).hex()
        self.formation: Formation | None = None
        self.tls_context = create_tls_context(credential, True)
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        super().__init__((host, port), _FormationHandler)

    def finish_request(self, request: object, client_address: tuple[str, int]) -> None:
        assert isinstance(request, socket.socket)
        request.settimeout(_SOCKET_TIMEOUT)
        with (
            contextlib.suppress(OSError, ValueError, msgspec.DecodeError),
            self.tls_context.wrap_socket(request, server_side=True) as connection,
        ):
            _FormationHandler(connection, client_address, self)


class _FormationHandler(http.server.BaseHTTPRequestHandler):
    server: FormationServer

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, response = 503, b"this member has an empty disk, and waits for the other members"
        if self.path.endswith(FORMATION_PATH):
            formation = msgspec.json.decode(body, type=Formation)
            if self.server.nonce in formation.nonces:
                self.server.formation = formation
            status, response = 200, msgspec.json.encode({"nonce": self.server.nonce})
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(response)))
        self.end_headers()
        self.wfile.write(response)


@contextlib.contextmanager
def serve_formation(credential: Credential, host: str, port: int) -> Iterator[FormationServer]:
    try:
        server = FormationServer(credential, host, port)
    except OSError as error:
        raise ClusterError(f"cannot listen on {join_address(host, port)}: {error}") from None
    with server:
        threading.Thread(target=server.serve_forever, args=[_SHUTDOWN_POLL_INTERVAL], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()

"""Authentication, version negotiation and encryption of one connection, without I/O.

Every connection starts with a mutual TLS handshake, then each side sends a hello inside TLS. The hello names
the socket endpoints as the sender sees them. If both sides see the same socket pair on one machine, no relay
is between them and the bytes never leave the kernel, so the rest of the stream is not encrypted
(journal/rpc-transport.md).
"""

import contextlib
import hashlib
import socket
import ssl
import struct
from typing import Any

from recell.formats.digest import Buffer
from recell.formats.errors import AuthenticationError, FormatVersionError
from recell.rpc.credential import Credential, Identity, create_tls_context, parse_identity
from recell.rpc.errors import ConnectionLostError, ExpiredPeerError, ForeignPeerError, ProtocolError

PROTOCOL_VERSIONS = (5, 5)
"""The oldest and newest protocol versions that this release speaks. Two peers' ranges must overlap."""

MAX_HANDSHAKE_BYTES = 64 << 10

STORE_PEER_NAME = b"store-peer.recell.invalid"
"""The TLS server name that store nodes send. It is not authenticated, and only orders the handshakes."""

_HELLO = struct.Struct("<HH32s")  # oldest version, newest version, channel binding
_NO_BINDING = bytes(32)
_TLS_RECORD_BYTES = 16 << 10


def compute_binding(client_endpoint: tuple[Any, ...], server_endpoint: tuple[Any, ...]) -> bytes | None:
    """Return a digest of a socket pair within this machine, or None if the pair spans machines."""
    hosts = {client_endpoint[0], server_endpoint[0]}
    if len(hosts) > 1 and not all(host.startswith("127.") for host in hosts):
        return None
    description = repr((socket.gethostname(), client_endpoint[:2], server_endpoint[:2]))
    return hashlib.sha256(description.encode()).digest()


class SecureChannel:
    """Converts between socket bytes and application bytes. `identity` is None until the hello arrives."""

    def __init__(self, credential: Credential, server_side: bool, binding: bytes | None) -> None:
        self.identity: Identity | None = None
        self.is_encrypted = True
        self._binding = binding
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = create_tls_context(credential, server_side)
        server_name = STORE_PEER_NAME if credential.role == "store" and not server_side else None
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side, server_name)
        self._is_hello_sent = False
        self._handshake_bytes = 0

    def decrypt_data(self, data: Buffer) -> Buffer:
        """Consume socket bytes and return the application bytes in them.

        During the handshake, send `take_output()` after each call, also after one that raises. A client
        starts the handshake by passing empty `data`.
        """
        if not self.is_encrypted:
            return data
        self._incoming.write(data)
        if self.identity is None:
            self._advance_handshake(len(data))
            if self.identity is None:
                return b""
            if not self.is_encrypted:
                return self._incoming.read()
        records = []
        try:
            while self._incoming.pending and (record := self._tls.read(_TLS_RECORD_BYTES)):
                records.append(record)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise ConnectionLostError(f"invalid TLS record ({error.reason})") from None
        if self._incoming.pending:
            raise ConnectionLostError("data after TLS shutdown")
        return b"".join(records)

    def encrypt_data(self, data: bytes) -> list[bytes]:
        """Return the socket bytes that carry `data`."""
        if not self.is_encrypted:
            return [data]
        # A memory BIO never shrinks, so slices bound the memory that an idle connection retains.
        view, slice_size = memoryview(data), 4 * _TLS_RECORD_BYTES
        buffers = []
        for offset in range(0, len(data), slice_size):
            self._tls.write(view[offset : offset + slice_size])
            buffers.append(self._outgoing.read())
        return buffers

    def take_output(self) -> bytes:
        """Return the pending handshake bytes, or the alert that explains a refusal."""
        return self._outgoing.read()

    def _advance_handshake(self, received_bytes: int) -> None:
        try:
            with contextlib.suppress(ssl.SSLWantReadError):
                if not self._is_hello_sent:
                    self._tls.do_handshake()
                    self._tls.write(_HELLO.pack(*PROTOCOL_VERSIONS, self._binding or _NO_BINDING))
                    self._is_hello_sent = True
                self._accept_hello(self._tls.read(_HELLO.size))
                return
        except ssl.SSLError as error:
            raise _translate_tls_error(error) from None
        self._handshake_bytes += received_bytes
        if self._handshake_bytes > MAX_HANDSHAKE_BYTES:
            raise ProtocolError(f"handshake exceeds {MAX_HANDSHAKE_BYTES} bytes")

    def _accept_hello(self, hello: bytes) -> None:
        if len(hello) != _HELLO.size:
            raise ProtocolError("malformed hello")
        oldest, newest, binding = _HELLO.unpack(hello)
        if oldest > PROTOCOL_VERSIONS[1] or newest < PROTOCOL_VERSIONS[0]:
            remedy = (
                "upgrade recell on this machine"
                if oldest > PROTOCOL_VERSIONS[1]
                else "upgrade recell on the peer, and stop its old processes with `recell cluster down`"
            )
            raise FormatVersionError(
                f"the peer speaks protocol versions {oldest} to {newest} and this release speaks "
                f"{PROTOCOL_VERSIONS[0]} to {PROTOCOL_VERSIONS[1]}; {remedy}"
            )
        self.identity = parse_identity(self._tls.getpeercert() or {})
        self.is_encrypted = binding != self._binding


def _translate_tls_error(error: ssl.SSLError) -> AuthenticationError:
    if isinstance(error, ssl.SSLCertVerificationError):
        if "expired" in error.verify_message:
            return ExpiredPeerError(
                "the peer's certificate has expired; an administrator must run `recell credential renew`"
            )
        return ForeignPeerError(
            f"the peer and this credential belong to different clusters ({error.verify_message})"
        )
    if "CERTIFICATE_EXPIRED" in str(error.reason):
        return AuthenticationError(
            "this credential has expired; ask an administrator to run `recell credential issue`"
        )
    return AuthenticationError(f"TLS handshake failed ({error.reason})")

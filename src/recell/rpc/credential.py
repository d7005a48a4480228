"""Credentials, and the identities that they prove."""

import functools
import ssl
import sys
from typing import Any, Literal

import msgspec

from recell.formats.errors import AuthenticationError
from recell.formats.system_calls import create_anonymous_file

Role = Literal["admin", "user", "worker", "store"]


class Identity(msgspec.Struct, frozen=True):
    """The subject of a verified certificate. `serial` is its lowercase hexadecimal serial number."""

    user: str
    role: Role
    serial: str = ""

    @property
    def is_admin(self) -> bool:
        """Store nodes count as administrators, because they can write to the coordinator."""
        return self.role in ("admin", "store")


class Credential(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A certificate, its private key and the CA certificate, as PEM text.

    `user` and `role` repeat the certificate's subject for the holder. Peers trust only the certificate.
    """

    user: str
    role: Role
    authority: str
    certificate: str
    private_key: str

    def __repr__(self) -> str:
        return f"Credential(user={self.user!r}, role={self.role!r})"


@functools.lru_cache(maxsize=16)
def create_tls_context(credential: Credential, server_side: bool) -> ssl.SSLContext:
    """Return a mutual TLS 1.3 context that trusts only the CA of `credential`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # Peers are verified by role: batch workers have no fixed host name.
    context.verify_mode = ssl.CERT_REQUIRED
    if server_side:
        context.num_tickets = 0
    try:
        context.load_verify_locations(cadata=credential.authority)
        _load_certificate(context, f"{credential.certificate}\n{credential.private_key}".encode())
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise AuthenticationError(f"the credential of {credential.user} is not valid PEM: {error}") from None
    return context


def parse_identity(certificate: dict[str, Any]) -> Identity:
    """Extract the identity from the result of `SSLObject.getpeercert`."""
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    serial = format(int(certificate["serialNumber"], 16), "x")
    return Identity(subject["commonName"], subject["organizationalUnitName"], serial)


def _load_certificate(context: ssl.SSLContext, pem: bytes) -> None:
    # OpenSSL loads keys only by path. An anonymous file keeps the key off the disk where there is one.
    if sys.platform == "linux":
        with open(create_anonymous_file("credential"), "wb", buffering=0) as file:
            file.write(pem)
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    else:
        import tempfile

        with tempfile.NamedTemporaryFile(buffering=0) as temporary_file:
            temporary_file.write(pem)
            context.load_cert_chain(temporary_file.name)

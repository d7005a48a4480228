"""`host:port` addresses."""

import contextlib
import socket
from collections.abc import Sequence

from recell.formats.errors import ClusterUnavailableError, InvalidInputError


def split_address(address: str) -> tuple[str, int]:
    """Parse `host:port` or `[ipv6]:port`."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or len(port) > 5 or int(port) > 65535:
        raise InvalidInputError(f"address {address!r} is not of the form host:port")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def choose_listen_host(advertised_host: str) -> str:
    """Return the IP address to bind. A host's own name often resolves to loopback, so names bind all."""
    if advertised_host == "localhost":
        return "127.0.0.1"
    if advertised_host.startswith("127.") or advertised_host == "::1":
        return advertised_host
    return "::" if ":" in advertised_host else "0.0.0.0"


def find_local_host(remote_addresses: Sequence[str]) -> str:
    """Return this machine's IP address on the route to any of `remote_addresses`. Sends no packet."""
    for address in remote_addresses:
        with contextlib.suppress(OSError):
            family, kind, _, _, endpoint = socket.getaddrinfo(
                *split_address(address), type=socket.SOCK_DGRAM
            )[0]
            with socket.socket(family, kind) as probe:
                probe.connect(endpoint)
                return str(probe.getsockname()[0])
    raise ClusterUnavailableError(f"no route to any of {', '.join(remote_addresses)}")

"""`host:port` addresses."""

from recell.formats.errors import InvalidInputError


def split_address(address: str) -> tuple[str, int]:
    """Parse `host:port` or `[ipv6]:port`."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or len(port) > 5 or int(port) > 65535:
        raise InvalidInputError(f"address {address!r} is not of the form host:port")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"

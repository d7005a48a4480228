"""Finds free loopback ports for the nodes of a single-machine cluster."""

import random
import socket
from collections.abc import Sequence

from recell.cluster.config import NodeConfig
from recell.rpc.address import join_address, split_address

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral range, so outgoing connections never take one.
_LOOPBACK_PORTS = range(10_000, 32_000, 2)


def choose_loopback_address(nodes: Sequence[NodeConfig] = ()) -> str:
    """Return a random loopback address that `nodes` do not use, whose port and next port are free."""
    while True:
        port = random.SystemRandom().choice(_LOOPBACK_PORTS)
        address = join_address(LOOPBACK_HOST, port)
        if all(node.address != address for node in nodes) and _reserve_port(port) and _reserve_port(port + 1):
            return address


def is_address_free(address: str) -> bool:
    try:
        socket.create_server(split_address(address)).close()
    except OSError:
        return False
    return True


def _reserve_port(port: int) -> bool:
    """Leave a free `port` in TIME_WAIT, so that no concurrent launcher chooses it before its node listens.

    For a minute, a bind without SO_REUSEADDR, such as this one, fails. Nodes bind with that option.
    """
    with socket.socket() as listener:
        try:
            listener.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.listen()
        with socket.create_connection((LOOPBACK_HOST, port)):
            listener.accept()[0].close()
    return True

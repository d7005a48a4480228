import socket

from recell.cluster.deployment.ports import choose_loopback_address
from recell.rpc.address import split_address


def test_launchers_that_have_not_started_their_nodes_get_distinct_ports():
    addresses = [choose_loopback_address() for _ in range(400)]

    assert len(set(addresses)) == len(addresses)
    socket.create_server(split_address(addresses[0])).close()

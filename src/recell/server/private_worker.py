"""A client's private worker. It reads its cluster from standard input, and exits at its end."""

import os
import sys
import tempfile
import threading

import msgspec
import uvloop

from recell.client.private_worker import OWNER_VARIABLE
from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.deployment.machine import count_usable_cpus
from recell.rpc.address import choose_listen_host, find_local_host, join_address
from recell.server.node import Node

# The client is often on a login node that others share.
MAX_SLOT_COUNT = 8


def run_worker() -> None:
    config = msgspec.json.decode(sys.stdin.buffer.readline(), type=ClusterConfig)
    owner, host = os.environ[OWNER_VARIABLE], find_local_host(config.store_addresses)
    loop = uvloop.new_event_loop()
    with tempfile.TemporaryDirectory(prefix="recell-worker-") as data_directory:
        description = NodeConfig(
            id=f"private-{owner.rpartition('/')[2]}",
            data_dir=data_directory,
            roles=("worker",),
            address=join_address(host, 0),
            machine=host,
            slots=min(count_usable_cpus(), MAX_SLOT_COUNT),
            owner=owner,
        )
        node = Node(config, description)

        def stop_at_end_of_input() -> None:
            os.read(sys.stdin.fileno(), 1)
            loop.call_soon_threadsafe(node.stop)

        threading.Thread(target=stop_at_end_of_input, daemon=True).start()
        loop.run_until_complete(node.serve(choose_listen_host(host), lambda: print("listening", flush=True)))


if __name__ == "__main__":
    run_worker()

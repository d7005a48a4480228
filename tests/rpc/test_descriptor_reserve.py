"""A burst of connections leaves a server the descriptors that its files need."""

import contextlib
import socket
import subprocess
import sys

SERVER = """
import asyncio, logging, resource
from recell.rpc.listener import Listener

async def serve():
    is_refusing, transports = asyncio.Event(), []
    logging.getLogger("recell.rpc.listener").addFilter(lambda record: is_refusing.set())

    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    listener = Listener(Protocol)
    port = await listener.bind("127.0.0.1", 0)
    listener.start_listening()
    print(port, flush=True)
    await is_refusing.wait()
    print(len([open("/dev/null") for _ in range(12)]), flush=True)

asyncio.run(serve())
"""


def test_connections_leave_descriptors_for_files():
    with (
        subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE) as server,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(server.kill)
        address = "127.0.0.1", int(server.stdout.readline())
        with contextlib.suppress(ConnectionError):  # The server exits once it has opened the files.
            for _ in range(80):
                stack.enter_context(socket.create_connection(address))
        assert server.stdout.readline() == b"12\n"

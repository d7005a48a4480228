"""Puts a client at a distance from a cluster on loopback, without netem. Needs `unshare -rn`."""

import asyncio
import contextlib
import ctypes
import functools
import socket
import subprocess
import threading
from collections.abc import Iterable

CLONE_NEWNET = 0x40000000


class DelayProxy:
    """Moves the calling thread to a new network namespace, in which `addresses` lead through this proxy.

    Each direction takes half of `round_trip_time`, in seconds. The TCP handshake takes one round trip.
    """

    def __init__(self, addresses: Iterable[str]) -> None:
        self.round_trip_time = 0.0
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()  # It stays in the present namespace.
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "Cannot create a network namespace; run under `unshare -rn`")
        enable_loopback()
        for host, _, port in (address.rpartition(":") for address in addresses):
            handler = functools.partial(self._serve_client, host, int(port))
            server = asyncio.start_server(handler, sock=socket.create_server((host, int(port))))
            asyncio.run_coroutine_threadsafe(server, loop).result()

    async def _serve_client(
        self, host: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.sleep(self.round_trip_time)
        with contextlib.suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(self._forward(reader, node_writer), self._forward(node_reader, writer))
        writer.close()

    async def _forward(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop, chunks = asyncio.get_running_loop(), asyncio.Queue[tuple[float, bytes]]()

        async def send_chunks() -> None:
            while (item := await chunks.get())[1]:
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])
            writer.close()

        sender = asyncio.create_task(send_chunks())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                chunks.put_nowait((loop.time() + self.round_trip_time / 2, data))
        chunks.put_nowait((0.0, b""))
        await sender


def enable_loopback() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

"""The sockets of a kernel's launcher: those in the connection file, and those to each kernel process."""

import contextlib
import json
import os
from typing import Any

import zmq

REQUEST_CHANNELS = ("shell", "control", "stdin")
# In milliseconds, as in ipykernel.
_LINGER = 1000
# A send waits this many milliseconds for a kernel process that has not connected.
_CONNECTION_TIMEOUT = 5000
# Messages that are kept for a slow subscriber. The launcher may forward a burst faster than it was produced.
_OUTPUT_QUEUE_LENGTH = 100_000

Socket = zmq.Socket[bytes]


def bind_public_sockets(context: zmq.Context[Socket], connection: dict[str, Any]) -> dict[str, Socket]:
    """Return a socket for each channel of the `connection` file, by name."""
    sockets = {}
    for name in (*REQUEST_CHANNELS, "iopub", "hb"):
        socket = sockets[name] = context.socket(zmq.XPUB if name == "iopub" else zmq.ROUTER)
        socket.linger = _LINGER
        if name == "iopub":
            socket.sndhwm = _OUTPUT_QUEUE_LENGTH
        else:
            socket.router_handover = 1
        if secret_key := connection.get("curve_secretkey"):
            socket.curve_secretkey = secret_key.encode()
            socket.curve_publickey, socket.curve_server = connection["curve_publickey"].encode(), True
        separator = ":" if connection["transport"] == "tcp" else "-"
        socket.bind(f"{connection['transport']}://{connection['ip']}{separator}{connection[f'{name}_port']}")
    return sockets


def bind_private_sockets(context: zmq.Context[Socket], address: str) -> dict[str, Socket]:
    """Return the sockets to which a kernel process of this account connects, at `address` and their names."""
    sockets = {}
    for name in (*REQUEST_CHANNELS, "iopub"):
        socket = sockets[name] = context.socket(zmq.XSUB if name == "iopub" else zmq.DEALER)
        socket.linger, socket.hwm, socket.sndtimeo = 0, 0, _CONNECTION_TIMEOUT
        socket.setsockopt(zmq.IPC_FILTER_UID, os.geteuid())
        if name != "iopub":  # A kernel asks for input by the route of the shell's request.
            socket.routing_id = b"launcher"
        socket.bind(f"{address}-{name}")
    return sockets


def send_frames(socket: Socket, frames: list[bytes]) -> None:
    with contextlib.suppress(zmq.Again):  # The kernel process has exited.
        socket.send_multipart(frames)


def decode_part(frames: list[bytes], part_name: str) -> dict[str, Any]:
    """Return a part of a message, or {} if it is malformed. Only a kernel process verifies the signature."""
    offset = 2 + ("header", "parent_header", "metadata", "content").index(part_name)
    with contextlib.suppress(ValueError, IndexError, RecursionError):
        if isinstance(part := json.loads(frames[frames.index(b"<IDS|MSG>") + offset]), dict):
            return part
    return {}

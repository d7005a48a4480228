"""What a controller and its cell process send each other: one request, and one line of JSON for each event.

An exception from a signal handler can end a write halfway. Each line therefore also starts with a newline,
and a reader skips a line that is incomplete.
"""

import json
import os
from collections.abc import Iterator
from typing import Any

import msgspec

from recell.notebook.controller.signals import FORWARDED_SIGNALS
from recell.notebook.events import Event, SignalHandled

# A signal handler sends SignalHandled as one of these bytes, which JSON escapes, so it may interrupt a line.
SIGNAL_BYTES = {int(number): bytes([index]) for index, number in enumerate(sorted(FORWARDED_SIGNALS), 1)}

_READ_SIZE = 2**16
# Unlike msgspec's encoder, it accepts all that a cell can print or display, such as lone surrogates and NaN.
_encode_json = json.JSONEncoder(separators=(",", ":")).encode


class RunRequest(msgspec.Struct):
    """`notebook` is the file at `path` with its parameters injected, and without outputs.

    `progress` is that of the last RestartRequested, if any. `has_terminal` describes standard error.
    The cell process opens and unlinks `spool_paths`, one for each of STREAM_NAMES.
    Unless it `commits`, the run leaves the history of `name` as it is.
    The other fields are options of `recell run`; `max_rerun` is in seconds.
    """

    path: str
    notebook: dict[str, Any]
    name: str | None
    cluster_file: str | None
    first_index: int
    checkpoint: str | None
    max_rerun: float | None
    has_terminal: bool
    progress: bytes = b""
    spool_paths: list[str] = []
    assumes_missing_inputs: bool = False
    commits: bool = True


class _EventHolder(msgspec.Struct):
    """msgspec analyzes the type of a field once, but a bare union in every call, which takes 8 µs."""

    event: Event


def write_message(descriptor: int, message: RunRequest | Event) -> None:
    data = memoryview(f"\n{_encode_json(msgspec.to_builtins(message))}\n".encode())
    while data:
        data = data[os.write(descriptor, data) :]


def read_request(descriptor: int) -> RunRequest | None:
    """Return None if the controller sent none."""
    with open(descriptor, "rb", closefd=False) as file:
        line = next((line for line in file if line != b"\n"), b"")
    return msgspec.convert(json.loads(line), RunRequest) if line.endswith(b"\n") else None


def read_event_batches(descriptor: int) -> Iterator[list[Event]]:
    """Yield the events that each read completes."""
    line_parts: list[bytes] = []
    while data := os.read(descriptor, _READ_SIZE):
        events: list[Event] = []
        for number, byte in SIGNAL_BYTES.items():
            if byte in data:
                events += [SignalHandled(number)] * data.count(byte)
                data = data.replace(byte, b"")
        *line_ends, remainder = data.split(b"\n")
        for line_end in line_ends:
            line, line_parts = b"".join([*line_parts, line_end]), []
            if line and (event := decode_event(line)):
                events.append(event)
        line_parts.append(remainder)
        yield events


def decode_event(line: bytes) -> Event | None:
    """Return None for an empty or incomplete `line`."""
    try:
        fields = json.loads(line)
    except json.JSONDecodeError:
        return None
    return msgspec.convert({"event": fields}, _EventHolder).event

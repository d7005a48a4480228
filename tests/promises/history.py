"""The recorder: one append-only event file for each machine, and the causal order between the files.

Appends order the events of one machine. A beacon event says how long other machines' files were at some
earlier moment, which orders events across machines. `time` fields only help a person to find node logs.
"""

import contextlib
import dataclasses
import gzip
import json
import socket
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn


@dataclasses.dataclass(frozen=True)
class History:
    path: Path

    def append(self, kind: str, **fields: object) -> None:
        # The leading newline ends a line that a killed writer left incomplete.
        with self.path.open("ab", buffering=0) as file:
            file.write(f"\n{json.dumps({'kind': kind, **fields, 'time': round(time.time(), 2)})}\n".encode())


@dataclasses.dataclass(frozen=True, slots=True, eq=False)
class Event:
    """`known_sizes` has, by host, a history size that was reached before this event."""

    host: str
    offset: int
    known_sizes: Mapping[str, int]
    fields: dict[str, Any]

    def __getitem__(self, name: str) -> Any:
        return self.fields[name]


def happens_before(first: Event | None, second: Event | None) -> bool:
    """Return whether `first` provably precedes `second`. None is an event that never happened."""
    if first is None or second is None:
        return first is not None
    if first.host == second.host:
        return first.offset < second.offset
    return first.offset < second.known_sizes.get(first.host, 0)


def read_events(path: Path) -> Iterator[Event]:
    """Yield the events of a history file, which may be gzipped. Its beacons name its host."""
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    records, offset = {}, 0
    for line in data.split(b"\n"):
        if line:
            with contextlib.suppress(json.JSONDecodeError):
                records[offset] = json.loads(line)
        offset += len(line) + 1
    host = next((fields["host"] for fields in records.values() if fields["kind"] == "beacon"), str(path))
    sizes: dict[str, int] = {}
    for offset, fields in records.items():
        if fields["kind"] == "beacon":
            sizes = sizes | {peer: max(size, sizes.get(peer, 0)) for peer, size in fields["sizes"].items()}
        else:
            yield Event(host, offset, sizes, fields)


def exchange_beacons(
    history: History, host: str, receivers: Sequence[str], port: int, interval: float
) -> NoReturn:
    """Every `interval` seconds, send the size of `history` to `receivers` over UDP, and record theirs.

    A receiver is a host name, with `:PORT` if its port is not `port`.
    """
    history.append("beacon", host=host, sizes={})
    with socket.socket(type=socket.SOCK_DGRAM) as channel:
        channel.bind(("", port))
        channel.setblocking(False)
        while True:
            message = json.dumps({host: history.path.stat().st_size}).encode()
            for receiver in receivers:
                name, _, receiver_port = receiver.partition(":")
                with contextlib.suppress(OSError):
                    channel.sendto(message, (name, int(receiver_port or port)))
            sizes: dict[str, int] = {}
            with contextlib.suppress(OSError):
                while True:
                    sizes |= json.loads(channel.recv(1024))
            if sizes:
                history.append("beacon", host=host, sizes=sizes)
            time.sleep(interval)

"""Emulation of getdents64 for directories that have staged or assumed entries."""

import collections
import os
import struct
from collections.abc import Mapping

from recell.tracing.outputs.overlay import Overlay
from recell.tracing.seccomp.call import Call, memory
from recell.tracing.seccomp.kernel import MAX_STRING_SIZE, read_process_fields
from recell.tracing.seccomp.transport import Transport

_ENTRY_HEADER = struct.Struct("<QqHB")  # inode, offset, record size, type
_DT_UNKNOWN, _DT_DIR, _DT_REG = 0, 4, 8


class DirectoryStreams:
    """The unread entries of each open directory. A descriptor at offset 0 starts a new listing."""

    def __init__(self, overlay: Overlay, transport: Transport) -> None:
        self._transport = transport
        self._overlay = overlay
        # The kernel cannot continue an emulated listing, also after the staged entries were applied.
        self.emulated_directories: set[str] = set()
        self._records: dict[tuple[int, int, str], collections.deque[bytes]] = {}

    def read_entries(self, call: Call, directory: str, assumed_entries: Mapping[str, bool]) -> int | None:
        """Fill the caller's buffer and return its size, or None if the kernel began this listing."""
        descriptor = call.arguments[0] & 0xFFFFFFFF
        key = (call.get_process_id(), descriptor, directory)
        offset = int(read_process_fields(call.thread_id, f"fdinfo/{descriptor}")["pos"])
        if offset == 0:
            entries = {".": True, "..": True, **self._overlay.list_directory(directory)}
            self.emulated_directories.add(directory)
            types = {name: _DT_DIR if item else _DT_REG for name, item in assumed_entries.items()}
            types |= {name: _DT_DIR if item else _DT_UNKNOWN for name, item in entries.items()}
            self._records[key] = collections.deque(map(_pack_entry, types, types.values()))
            self._transport.seek_directory(call.notification_id, call.thread_id, descriptor, 1)
        elif offset != 1 or key not in self._records:
            return None
        records, data = self._records[key], bytearray()
        capacity = min(call.arguments[2] & 0xFFFFFFFF, MAX_STRING_SIZE)
        while records and len(data) + len(records[0]) <= capacity:
            data += records.popleft()
        memory.write_bytes(call.thread_id, call.arguments[1], bytes(data))
        return len(data)


def _pack_entry(name: str, entry_type: int) -> bytes:
    encoded_name = os.fsencode(name)
    size = (_ENTRY_HEADER.size + len(encoded_name) + 8) & ~7
    header = _ENTRY_HEADER.pack(1, 1, size, entry_type)
    return (header + encoded_name).ljust(size, b"\0")

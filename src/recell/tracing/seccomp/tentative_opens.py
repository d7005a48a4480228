"""Recognizes the opens with which netCDF and HDF5 examine a file that they are about to truncate."""

import os

from recell.formats.trace import ObservationKind
from recell.tracing.recording.input_set import InputSet

# Python always adds O_CLOEXEC, so its opens never match these flags.
_TRUNCATING_FLAGS = os.O_RDWR | os.O_CREAT | os.O_TRUNC
_TENTATIVE_SEQUENCES = ([os.O_RDONLY], [os.O_RDWR], [os.O_RDONLY, os.O_RDWR])
_OTHER_USE = -1


class TentativeOpens:
    """Withdraws the inputs that such opens added. Otherwise every output would also be an input."""

    def __init__(self, inputs: InputSet) -> None:
        self._inputs = inputs
        # For each path: the flags of its first opens, whether it was probed before them, and their thread.
        self._histories: dict[str, tuple[list[int], bool, int]] = {}
        self._loaded_libraries: set[tuple[int, bytes]] = set()

    def add_open(self, thread_id: int, path: str, flags: int) -> None:
        """Take note of an open, before the recorder does."""
        if path not in self._histories:
            earlier_uses = [_OTHER_USE] * self._inputs.has_read(path)
            self._histories[path] = earlier_uses, self._inputs.has_probed(path), thread_id
        history, was_probed, first_thread_id = self._histories[path]
        flags = flags if thread_id == first_thread_id else _OTHER_USE
        if (
            flags == _TRUNCATING_FLAGS
            and history in _TENTATIVE_SEQUENCES
            and self._has_loaded(thread_id, b"libnetcdf" if os.O_RDONLY in history else b"libhdf5")
        ):
            self._inputs.discard_input(ObservationKind.FILE, path)
            if not was_probed:
                self._inputs.discard_input(ObservationKind.PROBE, path)
        if len(history) < 3:
            history.append(flags)

    def may_be_tentative(self, thread_id: int, flags: int) -> bool:
        """Return whether an open for writing with `flags` may be HDF5's."""
        return flags == os.O_RDWR and self._has_loaded(thread_id, b"libhdf5")

    def add_probe(self, path: str) -> None:
        """HDF5 calls `lstat` after an open that it goes on to use, and never after a tentative one."""
        if path in self._histories:
            self._histories[path][0][:] = [_OTHER_USE]

    def _has_loaded(self, thread_id: int, library: bytes) -> bool:
        if (thread_id, library) not in self._loaded_libraries:
            with open(f"/proc/{thread_id}/maps", "rb") as mappings:
                if any(library in line for line in mappings):
                    self._loaded_libraries.add((thread_id, library))
        return (thread_id, library) in self._loaded_libraries

"""Recognizes the opens with which netCDF and HDF5 examine a file that they are about to truncate."""

import os

from recell.formats.trace import ObservationKind
from recell.tracing.recording.input_set import InputSet

# Python always adds O_CLOEXEC, so its opens never match these flags.
_TRUNCATING_FLAGS = os.O_RDWR | os.O_CREAT | os.O_TRUNC
_TENTATIVE_SEQUENCES = ([os.O_RDONLY], [os.O_RDWR], [os.O_RDONLY, os.O_RDWR])


class TentativeOpens:
    """Withdraws the inputs that such opens added. Otherwise every output would also be an input."""

    def __init__(self, inputs: InputSet) -> None:
        self._inputs = inputs
        # For each path: the flags of its first opens, and whether it was probed before them.
        self._histories: dict[str, tuple[list[int], bool]] = {}
        self._hdf5_thread_ids: set[int] = set()

    def add_open(self, thread_id: int, path: str, flags: int) -> None:
        """Take note of an open, before the recorder does."""
        history, was_probed = self._histories.setdefault(path, ([], self._inputs.has_probed(path)))
        if (
            flags == _TRUNCATING_FLAGS
            and history in _TENTATIVE_SEQUENCES
            and self._has_loaded_hdf5(thread_id)
        ):
            self._inputs.discard_input(ObservationKind.FILE, path)
            if not was_probed:
                self._inputs.discard_input(ObservationKind.PROBE, path)
        if len(history) < 3:
            history.append(flags)

    def _has_loaded_hdf5(self, thread_id: int) -> bool:
        if thread_id not in self._hdf5_thread_ids:
            with open(f"/proc/{thread_id}/maps", "rb") as mappings:
                if any(b"libhdf5" in line or b"libnetcdf" in line for line in mappings):
                    self._hdf5_thread_ids.add(thread_id)
        return thread_id in self._hdf5_thread_ids

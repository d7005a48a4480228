"""Telling the programs of the running cell from those that an earlier cell left behind."""

import contextlib
import os

from recell.tracing.seccomp.kernel import read_process_fields

# The ids of exited threads are dropped once there are this many, before Linux can assign them again.
_MAX_THREAD_COUNT = 1024


class ProcessAges:
    """The observation in which each descendant of the notebook's process `process_id` was first seen."""

    def __init__(self, process_id: int) -> None:
        self._process_id = process_id
        self._numbers: dict[int, int | None] = {}
        # An orphan becomes the child of one of these.
        self._ancestor_ids = {0}
        with contextlib.suppress(OSError):
            while process_id:
                self._ancestor_ids.add(process_id)
                process_id = int(read_process_fields(process_id, "status")["PPid"])

    def is_earlier_program(self, thread_id: int, observation_number: int) -> bool:
        """Note a call of `thread_id`. Return whether its process or a parent predates that observation."""
        if thread_id not in self._numbers and len(self._numbers) >= _MAX_THREAD_COUNT:
            self.discard_exited_threads()
        return self._find_first_number(thread_id, observation_number) not in (None, observation_number)

    def discard_exited_threads(self) -> None:
        self._numbers = {key: item for key, item in self._numbers.items() if os.path.exists(f"/proc/{key}")}

    def _find_first_number(self, thread_id: int, number: int) -> int | None:
        """Return None for a thread of the notebook's own process."""
        if thread_id not in self._numbers:
            try:
                fields = read_process_fields(thread_id, "status")
                process_id, parent_id = int(fields["Tgid"]), int(fields["PPid"])
            except (OSError, KeyError):  # It has exited.
                return number
            if process_id == self._process_id:
                self._numbers[thread_id] = None
            elif (owner_id := parent_id if process_id == thread_id else process_id) in self._ancestor_ids:
                self._numbers[thread_id] = number
            else:
                self._numbers[thread_id] = self._find_first_number(owner_id, number)
        return self._numbers[thread_id]

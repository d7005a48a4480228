"""What finished tasks wrote to their standard streams, until it is shown."""

import sys
import threading
from collections.abc import Iterable
from typing import TYPE_CHECKING

from recell.client.task_records import replay_stderr
from recell.formats.trace import Effects

if TYPE_CHECKING:
    from recell.client.batch import Batch


class TaskOutput:
    """Any thread may call these methods."""

    def __init__(self) -> None:
        self._indices: dict[Batch, list[int]] = {}
        self._withheld_indices: dict[Batch, list[int]] = {}
        self._lock = threading.RLock()

    def add_output(self, batch: "Batch", index: int) -> None:
        if batch.effects[index].stdout or batch.effects[index].stderr:
            with self._lock:
                target = self._withheld_indices if batch in self._withheld_indices else self._indices
                target.setdefault(batch, []).append(index)

    def print_output(self, can_raise: bool) -> None:
        if not self._indices:
            return
        with self._lock:
            indices, self._indices = self._indices, {}
        for effects in _list_effects(indices):
            sys.stdout.write(effects.stdout)
            replay_stderr(effects.stderr, can_raise)

    def withhold_output(self, batches: "Iterable[Batch]") -> None:
        """Keep the output of `batches`, whose cell has returned, from being printed under another cell."""
        with self._lock:
            self._withheld_indices |= {batch: self._indices.pop(batch, []) for batch in batches}

    def take_withheld_output(self, batches: "Iterable[Batch]") -> list[Effects]:
        with self._lock:
            return _list_effects({batch: self._withheld_indices.pop(batch, []) for batch in batches})


def _list_effects(indices: "dict[Batch, list[int]]") -> list[Effects]:
    """Return them in submission order."""
    return [
        batch.effects[index]
        for batch in sorted(indices, key=lambda batch: batch.sequence_number)
        for index in sorted(indices[batch])
        if index not in batch.withdrawn_indices
    ]

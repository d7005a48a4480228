"""Sends a call to the `recell debug` that has started this process, through a socket and never a file."""

import asyncio
import os
import socket
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from recell.client.ancestry import list_transient_producers
from recell.client.batch import Batch
from recell.client.programs import HANDOVER_VARIABLE
from recell.execution.messages import TaskGroup
from recell.execution.task_context import get_task_context
from recell.formats.arguments import Argument
from recell.formats.digest import Digest
from recell.formats.trace import View

TARGET_VARIABLE = "RECELL_DEBUG_CALL"


class CallTarget(msgspec.Struct):
    """The call with `fingerprint`, of the task `name`, in the batch that had `sequence_number`."""

    name: str
    fingerprint: Digest
    sequence_number: int = 0


class CapturedCall(msgspec.Struct):
    """The last of `calls` is the call. The others, which precede their users, produce its transient inputs.

    Each is an index into `groups` and its `Call.arguments`. Unless it `is_target`, it is another call of the
    target's task, which has failed.
    """

    is_target: bool
    groups: list[TaskGroup]
    calls: list[tuple[int, Sequence[Argument]]]

    @property
    def view(self) -> View:
        return self.groups[self.calls[-1][0]].view


class CallHandover:
    """Its methods are for the I/O thread."""

    def __init__(self) -> None:
        self._socket_path = os.environ[HANDOVER_VARIABLE]
        self._target = msgspec.json.decode(os.environ[TARGET_VARIABLE], type=CallTarget)
        # A task, or a cluster that outlives the command, may have inherited the variables.
        self._is_active = not get_task_context() and os.path.exists(self._socket_path)
        self._has_sent_target = self._has_sent_failure = False

    async def intercept_calls(
        self,
        batch: Batch,
        indices: list[int],
        upload_arguments: Callable[[Batch], Awaitable[None]],
        are_misses: bool,
    ) -> None:
        """From the target on, never return: the receiver ends this process.

        An equal call in an earlier batch may have succeeded with other files. It is the target only if it
        has no saved result, so call this before the lookup and again when `indices` `are_misses`.
        """
        fingerprints, target = batch.fingerprints, self._target.fingerprint
        is_eligible = are_misses or batch.sequence_number >= self._target.sequence_number
        if self._is_active and is_eligible and not self._has_sent_target:
            for index in [index for index in indices if fingerprints[index] == target][:1]:
                self._has_sent_target = True
                await upload_arguments(batch)
                self._send_call(batch, index, is_target=True)
        if self._has_sent_target:
            await asyncio.Event().wait()

    def report_failure(self, batch: Batch, index: int) -> None:
        if self._is_active and batch.name == self._target.name and not self._has_sent_failure:
            self._has_sent_failure = True
            self._send_call(batch, index, is_target=False)

    def _send_call(self, batch: Batch, index: int, is_target: bool) -> None:
        calls = list_transient_producers(batch, index)
        positions = {item: position for position, item in enumerate(dict.fromkeys(item for item, _ in calls))}
        call = CapturedCall(
            is_target,
            [item.get_group() for item in positions],
            [(positions[item], next(item.get_arguments([call_index]))) for item, call_index in calls],
        )
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self._socket_path)
            connection.sendall(msgspec.msgpack.encode(call))

"""The worker's handle of a task process."""

import asyncio
import socket

from recell.execution.child import channel
from recell.execution.worker.task_process import TaskProcess


class FakeForkClient:
    """Forks nothing. `connection` is the end of the socket that a task process would have."""

    modules = frozenset()

    def fork_process(self, descriptors):
        self.connection = socket.socket(fileno=descriptors[0])
        self.exit = asyncio.get_running_loop().create_future()
        return 1, self.exit

    def kill_process(self, number, is_blocked):
        if not self.exit.done():
            self.exit.set_result(channel.Exited(1, -9, False))


def test_unexpected_error_in_a_message_handler_fails_the_task(monkeypatch):
    async def raise_error(self, message):
        raise AttributeError("missing method")

    async def run_process():
        fork_client = FakeForkClient()
        process = TaskProcess(fork_client)
        with fork_client.connection:
            fork_client.connection.sendall(channel.encode_message(channel.SetBlocked(True)))
            await asyncio.wait_for(process.idle, 10)
        assert process.has_died and fork_client.exit.done()
        message = process.describe_death(b"", "process", "").failure.message
        process.close()
        return message

    monkeypatch.setattr(TaskProcess, "_handle_message", raise_error)
    assert "AttributeError('missing method')" in asyncio.run(run_process())

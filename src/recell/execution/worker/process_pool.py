"""Keeps task processes ready, so that no task waits for a fork."""

import logging
import signal
from collections import Counter
from typing import NamedTuple

from recell.execution.messages import TaskGroup
from recell.execution.protocol import GroupId
from recell.execution.worker.fork_client import ForkClient
from recell.execution.worker.task_process import TaskProcess
from recell.formats.module_names import get_package
from recell.tracing.library_state.packages import SELF_CONTAINED_PACKAGES

MAX_INACTIVE_FORK_SERVERS = 7


class _ServerKey(NamedTuple):
    """How a fork server's `variables` differ from the worker's (None unsets one), and its `packages`."""

    variables: frozenset[tuple[str, str | None]] = frozenset()
    packages: frozenset[str] = frozenset()


_logger = logging.getLogger(__name__)


class ProcessPool:
    """A process that a task made unusable is replaced by a fresh fork. Its imports are preloaded first.

    Libraries read environment variables while they are imported. Clients that differ in such a variable
    get separate fork servers. So do groups with different libraries, once one library has patched another.
    """

    def __init__(
        self, slot_count: int, scratch_directory: str, environ: dict[str, str], counters: Counter[str]
    ) -> None:
        self._slot_count = slot_count
        self._scratch_directory = scratch_directory
        self._environ = environ
        self._variable_names: set[str] = set()
        self._patching_packages: set[str] = set()
        self._key = _ServerKey()
        self._inactive: dict[_ServerKey, ForkClient] = {}
        self._counters = counters
        self._fork_client = self._start_fork_client()
        self._replaced: list[ForkClient] = []
        self._can_preload = True
        self._idle = [self._fork_process()]

    @property
    def preloaded_modules(self) -> set[str]:
        return self._fork_client.modules

    def preload_modules(self, modules: list[str]) -> None:
        if not self._fork_client.is_running:
            exit_code = self._fork_client.process.wait()
            _logger.warning("the fork server exited with code %d; restarting it", exit_code)
            # If an import crashed it, task processes import for themselves, and the task fails by name.
            self._can_preload &= exit_code == -signal.SIGKILL
            self.replace_fork_server()
        if self._can_preload:
            self._fork_client.preload_modules(modules)

    def acquire_process(self, group_id: GroupId, group: TaskGroup) -> TaskProcess:
        """Return a process that has imported the modules of `group`. It may still be starting."""
        modules = group.preload_modules
        self._select_fork_server(group)
        self.preload_modules(modules)
        required = self._fork_client.modules.intersection(modules)
        while self._idle:
            process = next((idle for idle in self._idle if idle.group_id == group_id), self._idle[0])
            self._idle.remove(process)
            if process.is_reusable and required - process.loaded_modules <= process.preloaded_modules:
                return process
            process.close()
        return self._fork_process()

    def release_process(self, process: TaskProcess) -> None:
        if process.is_reusable and process.idle.done() and process.fork_client is self._fork_client:
            self._idle.append(process)
            return
        process.close()
        self._variable_names.update(process.outdated_variables)
        self._patching_packages.update(process.foreign_patches)
        is_current = process.fork_client is self._fork_client
        if process.foreign_patches and process.fork_client not in self._replaced:
            self.replace_fork_server()
        names = [
            name for name in process.imported_modules if get_package(name) not in self._patching_packages
        ]
        if not is_current:
            if self._can_preload and process.fork_client in self._inactive.values():
                process.fork_client.preload_modules(names)
            return
        self.preload_modules(names)
        for outdated in [
            idle for idle in self._idle if idle.preloaded_modules is not self._fork_client.modules
        ]:
            self._idle.remove(outdated)
            outdated.close()
        # One process replaces the closed one, and a second starts while the next task runs.
        for _ in range(min(2, self._slot_count + 1 - len(self._idle))):
            self._idle.append(self._fork_process())

    def replace_fork_server(self) -> None:
        """Make later tasks import every library anew. Running tasks finish first."""
        while self._idle:
            self._idle.pop().close()
        self._replaced += [self._fork_client, *self._inactive.values()]
        self._inactive.clear()
        self._fork_client = self._start_fork_client()

    def remove_replaced_servers(self) -> None:
        self._replaced = [client for client in self._replaced if client.process.poll() is None]
        for client in self._replaced:
            client.kill_if_idle()

    def close(self) -> None:
        for client in (*self._replaced, *self._inactive.values(), self._fork_client):
            client.close()

    def _select_fork_server(self, group: TaskGroup) -> None:
        view = group.view
        values = {
            name: view.replaced_variables.get(name, view.environ.get(name)) for name in self._variable_names
        }
        overrides = frozenset(item for item in values.items() if item[1] != self._environ.get(item[0]))
        packages = map(get_package, group.preload_modules if self._patching_packages else ())
        key = _ServerKey(overrides, frozenset(packages) - SELF_CONTAINED_PACKAGES)
        if key == self._key:
            return
        while self._idle:
            self._idle.pop().close()
        self._inactive[self._key], self._key = self._fork_client, key
        self._fork_client = self._inactive.pop(key) if key in self._inactive else self._start_fork_client()
        if len(self._inactive) > MAX_INACTIVE_FORK_SERVERS:
            self._replaced.append(self._inactive.pop(next(iter(self._inactive))))
            self.remove_replaced_servers()

    def _start_fork_client(self) -> ForkClient:
        variables = {**self._environ, **dict(self._key.variables)}
        environ = {name: value for name, value in variables.items() if value is not None}
        return ForkClient(self._slot_count, self._scratch_directory, environ)

    def _fork_process(self) -> TaskProcess:
        self._counters["forks_total"] += 1
        return TaskProcess(self._fork_client)

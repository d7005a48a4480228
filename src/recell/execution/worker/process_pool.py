"""Keeps task processes ready, so that no task waits for a fork."""

import logging
import signal
import time
from collections import Counter
from typing import NamedTuple

from recell.execution.messages import TaskGroup
from recell.execution.protocol import GroupId
from recell.execution.worker.fork_client import THREAD_VARIABLES, ForkClient
from recell.execution.worker.preload_history import select_self_contained
from recell.execution.worker.task_process import TaskProcess
from recell.fingerprint.environment import find_extra_distributions
from recell.formats.module_names import get_package
from recell.libraries.packages import SELF_CONTAINED_PACKAGES
from recell.tracing.environment.job_exports import apply_job_exports

MAX_FORK_SERVERS = 8
# After evicting a fork server, a worker prefers the groups of the remaining ones for this many seconds. That
# is about ten times as long as a new server imports xarray (journal/task-processes.md).
PREFERENCE_DURATION = 15.0
MAX_PREFERRED_GROUPS = 32


class _ServerKey(NamedTuple):
    """How a fork server's `variables` differ from the worker's (None unsets one), and its `packages`."""

    variables: frozenset[tuple[str, str | None]] = frozenset()
    packages: frozenset[str] = frozenset()
    can_preload: bool = True
    hidden_distributions: frozenset[str] = frozenset()


_logger = logging.getLogger(__name__)


class ProcessPool:
    """A process that a task made unusable is replaced by a fresh fork. Its imports are preloaded first.

    Libraries read environment variables while they are imported. Clients that differ in such a variable
    get separate fork servers. So do groups with different libraries, once one library has patched another,
    and clients that lack different distributions of the worker's.
    A library whose import starts a thread is not preloaded.
    """

    def __init__(
        self, slot_count: int, scratch_directory: str, environ: dict[str, str], counters: Counter[str]
    ) -> None:
        self._slot_count = slot_count
        self._scratch_directory = scratch_directory
        self._environ = environ
        self._counters = counters
        self._variable_names: set[str] = set()
        self._patching_packages: set[str] = set()
        self._threaded_packages: set[str] = set()
        self._can_preload = True
        # These three are ordered by last use.
        self._servers: dict[_ServerKey, ForkClient] = {}
        self._group_keys: dict[GroupId, _ServerKey] = {}
        self._idle: list[TaskProcess] = []
        self._replaced: list[ForkClient] = []
        self._preference_deadline = 0.0
        self._shared_modules: set[str] = set()
        self._new_modules: list[str] = []
        self._add_idle(self._fork_process(self._use_server(_ServerKey())))

    @property
    def preloaded_modules(self) -> list[str]:
        return list(dict.fromkeys(name for server in self._servers.values() for name in server.import_order))

    def preload_modules(self, modules: list[str]) -> None:
        self._use_server(_ServerKey()).preload_modules(modules)

    def preload_in_background(self, modules: list[str]) -> None:
        """Import `modules`, which other workers needed. Existing processes serve until that is finished."""

        def replace_processes() -> None:
            server.min_module_count = max(server.min_module_count, len(process.preloaded_modules))
            self._close_idle([idle for idle in self._list_idle(server) if _is_outdated(idle)])
            self.release_process(process)

        self._shared_modules.update(modules)
        server = self._use_server(_ServerKey())
        modules = self._select_forkable(select_self_contained(modules))
        if self._can_preload and not server.modules.issuperset(modules):
            server.preload_modules(modules)
            process = self._fork_process(server)
            process.idle.add_done_callback(lambda _: replace_processes())

    def take_new_modules(self) -> list[str]:
        """Return the modules that tasks have imported and that the queues do not know yet."""
        names = select_self_contained(
            name for name in dict.fromkeys(self._new_modules) if name not in self._shared_modules
        )
        self._shared_modules.update(self._new_modules)
        self._new_modules.clear()
        return names

    def list_preferred_groups(self) -> list[GroupId]:
        """Return the groups that need no new fork server if one was evicted recently, and otherwise none."""
        if time.monotonic() >= self._preference_deadline:
            return []
        return [group_id for group_id, key in self._group_keys.items() if key in self._servers]

    def preload_group(self, group_id: GroupId, group: TaskGroup) -> ForkClient:
        """Return the fork server of `group`, which starts to import its modules."""
        self._group_keys.pop(group_id, None)
        self._group_keys[group_id] = key = self._compute_key(group)
        if len(self._group_keys) > MAX_PREFERRED_GROUPS:
            del self._group_keys[next(iter(self._group_keys))]
        server = self._use_server(key)
        if self._can_preload and key.can_preload:
            server.preload_modules(self._select_forkable(group.preload_modules))
        return server

    def acquire_process(self, group_id: GroupId, group: TaskGroup, devices: str | None = None) -> TaskProcess:
        """Return a process that has imported the modules of `group`. It may still be starting."""
        server = self.preload_group(group_id, group)
        self._new_modules += group.preload_modules
        required = server.modules.intersection(group.preload_modules)
        for process in sorted(self._list_idle(server), key=lambda idle: idle.group_id != group_id):
            if process.group_id and process.devices != devices:
                continue
            self._idle.remove(process)
            if process.is_reusable and required - process.loaded_modules <= process.preloaded_modules:
                return process
            process.close()
        return self._fork_process(server)

    def release_process(self, process: TaskProcess) -> None:
        server = process.fork_client
        is_current = server.is_running and server in self._servers.values()
        self._new_modules += process.new_modules
        if process.is_reusable and process.idle.done() and is_current and not _is_outdated(process):
            self._add_idle(process)
            return
        process.close()
        self._variable_names.update(process.outdated_variables)
        self._patching_packages.update(process.foreign_patches)
        self._threaded_packages.update(process.threaded_packages)
        if is_current and (process.foreign_patches or process.threaded_packages):
            self.replace_fork_servers()
        elif is_current:
            self._prepare_processes(server, process.imported_modules)

    def close_idle_processes(self, server: ForkClient) -> None:
        """They may share the supervisor of a process that is blocked in a file operation."""
        self._close_idle(self._list_idle(server))

    def replace_fork_servers(self) -> None:
        """Make later tasks import every library anew. Running tasks finish first."""
        for key in list(self._servers):
            self._retire_server(key)
        self._use_server(_ServerKey())

    def remove_replaced_servers(self) -> None:
        self._replaced = [server for server in self._replaced if server.process.poll() is None]
        for server in self._replaced:
            server.kill_if_idle()

    def close(self) -> None:
        for server in (*self._replaced, *self._servers.values()):
            server.close()

    def _select_forkable(self, modules: list[str]) -> list[str]:
        """If one of `modules` starts threads, any other that is not self-contained may import it."""
        if self._threaded_packages.isdisjoint(map(get_package, modules)):
            return modules
        return [
            name
            for name in select_self_contained(modules)
            if get_package(name) not in self._threaded_packages
        ]

    def _compute_key(self, group: TaskGroup) -> _ServerKey:
        view = apply_job_exports(group.view)
        values = {
            name: view.replaced_variables.get(name, view.environ.get(name)) for name in self._variable_names
        }
        if group.resources and group.resources.cpus:
            count = str(group.resources.cpus)
            values |= {name: count for name in THREAD_VARIABLES if self._environ.get(name, "1") != count}
        overrides = frozenset(item for item in values.items() if item[1] != self._environ.get(item[0]))
        packages = map(get_package, group.preload_modules if self._patching_packages else ())
        return _ServerKey(
            overrides,
            frozenset(packages) - SELF_CONTAINED_PACKAGES,
            not group.needs_fresh_imports,
            find_extra_distributions(group.installed_distributions, tuple(group.preload_modules)),
        )

    def _use_server(self, key: _ServerKey) -> ForkClient:
        """Return the running fork server of `key`. Starting it may evict the least recently used one."""
        if key in self._servers and not self._servers[key].is_running:
            exit_code = self._servers[key].process.wait()
            _logger.warning("the fork server exited with code %d; restarting it", exit_code)
            # If an import crashed it, task processes import for themselves, and the task fails by name.
            self._can_preload &= exit_code == -signal.SIGKILL
            self._retire_server(key)
        server = self._servers[key] = (
            self._servers.pop(key) if key in self._servers else self._start_server(key)
        )
        if len(self._servers) > MAX_FORK_SERVERS:
            self._retire_server(next(iter(self._servers)))
            self._preference_deadline = time.monotonic() + PREFERENCE_DURATION
            self.remove_replaced_servers()
        return server

    def _start_server(self, key: _ServerKey) -> ForkClient:
        variables = {**self._environ, **dict(key.variables)}
        environ = {name: value for name, value in variables.items() if value is not None}
        return ForkClient(self._slot_count, self._scratch_directory, environ, key.hidden_distributions)

    def _retire_server(self, key: _ServerKey) -> None:
        self._replaced.append(server := self._servers.pop(key))
        self._close_idle(self._list_idle(server))

    def _prepare_processes(self, server: ForkClient, modules: list[str]) -> None:
        """Fork one process to replace a closed one, and a second that starts while the next task runs."""
        if self._can_preload and any(
            key.can_preload for key, item in self._servers.items() if item is server
        ):
            server.preload_modules(
                name
                for name in self._select_forkable(modules)
                if get_package(name) not in self._patching_packages
            )
        self._close_idle(
            [idle for idle in self._list_idle(server) if idle.preloaded_modules is not server.modules]
        )
        for _ in range(min(2, self._slot_count + 1 - len(self._list_idle(server)))):
            self._add_idle(self._fork_process(server))

    def _fork_process(self, server: ForkClient) -> TaskProcess:
        self._counters["forks_total"] += 1
        return TaskProcess(server)

    def _list_idle(self, server: ForkClient) -> list[TaskProcess]:
        return [process for process in self._idle if process.fork_client is server]

    def _add_idle(self, process: TaskProcess) -> None:
        self._idle.append(process)
        self._close_idle(self._idle[: -(self._slot_count + len(self._servers))])

    def _close_idle(self, processes: list[TaskProcess]) -> None:
        for process in processes:
            self._idle.remove(process)
            process.close()


def _is_outdated(process: TaskProcess) -> bool:
    return len(process.preloaded_modules) < process.fork_client.min_module_count

"""Threads, asyncio tasks and callbacks that outlive their cell, and can change variables later."""

import builtins
import os
import sys
import threading
import weakref
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import CodeType, FrameType
from typing import Any

from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.modules import is_local_module
from recell.formats.content import NO_CONTENT
from recell.formats.digest import DIGEST_SIZE
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES, is_audited
from recell.notebook.process.pending_callbacks import PendingCallbacks
from recell.notebook.records import Variable
from recell.notebook.state import State
from recell.notebook.variables.capture import HELD_BY_BACKGROUND_WORK, VariableChanges
from recell.notebook.variables.live_variables import is_tracked_name
from recell.notebook.variables.value_description import search_references
from recell.tracing.hooks.callers import is_user_call
from recell.tracing.hooks.patching import Function, wrap_function

# Every cell depends on this setting. No cell that started while it was set is reused.
BACKGROUND_WORK = "background work"

_SCHEDULING_PACKAGES = ENGINE_PACKAGES - {"__main__", "asyncio", "importlib"}
_CODE_TYPE_NAMES = frozenset({"builtin_function_or_method", "function", "module", "type"})


@dataclass
class BackgroundJob:
    """`objects` has what the job holds, by id. Its code is from `modules`, and names `global_names`."""

    description: str
    objects: dict[int, object] = field(default_factory=dict)
    global_names: set[str] = field(default_factory=set)
    modules: set[str] = field(default_factory=set)
    code_objects: list[CodeType] = field(default_factory=list)  # The code that names `global_names`.
    # Whether it runs an unaudited library and, being no daemon, will end.
    is_library_call: bool = False
    is_callback: bool = False
    is_thread: bool = False
    thread: threading.Thread | None = None
    # Whether user code started the thread, whatever it runs.
    is_user_thread: bool = False

    def holds_any(self, objects: dict[int, object]) -> bool:
        return not objects.keys().isdisjoint(self.objects)

    def has_pending_call(self) -> bool:
        """Return whether the job is an executor's thread that is not idle."""
        return any(type(item).__name__ == "_WorkItem" for item in self.objects.values())

    def is_busy(self) -> bool:
        """Return whether the job is running the user's code, or a call that has no result yet."""
        calls: list[Any] = [item for item in self.objects.values() if type(item).__name__ == "_WorkItem"]
        if calls:
            return not all(call.future.done() for call in calls)
        if self.is_callback:
            return True
        return self.is_library_call or "__main__" in self.modules or any(map(is_local_module, self.modules))


class BackgroundWork:
    """There is one per process. The threads that exist at `record_engine_threads` are the engine's.

    The jobs that were running when the last cell ended are `descriptions`. They can reach the variables
    `exposed_names` and the data of `local_modules`.
    """

    def __init__(self) -> None:
        self.descriptions: list[str] = []
        self.exposed_names: set[str] = set()
        self.thread_names: set[str] = set()  # The `exposed_names` of threads.
        self.local_modules: set[str] = set()
        self._known_descriptions: set[str] = set()
        self._busy_descriptions: set[str] = set()
        wrap_function("_thread", "start_new_thread", _start_visible_thread)
        self._may_have_writers = False
        self._callbacks, self._user_threads = PendingCallbacks(), weakref.WeakSet[threading.Thread]()
        wrap_function("threading", "Thread.start", self._start_thread)
        self._engine_threads: set[threading.Thread] = set()

    def record_engine_threads(self) -> None:
        self._engine_threads = set(threading.enumerate())

    def list_jobs(self) -> list[BackgroundJob]:
        threads = {thread.ident: thread for thread in threading.enumerate()}
        candidates = [
            (f"the asyncio task {task.get_name()}", task.get_coro(), task.get_stack())
            for task in _list_tasks()
        ]
        top_frames = sys._current_frames()
        # A reference to this frame would be a cycle that keeps the cell's values alive.
        del top_frames[threading.get_ident()]
        for thread_id, frame in top_frames.items():
            name = getattr(thread := threads.get(thread_id), "name", str(thread_id))
            if thread not in self._engine_threads and not name.startswith(("recell-", "coordinator")):
                candidates.append((f"the thread {name}", thread, list(_iterate_frames(frame))))
        jobs = []
        for description, root, frames in candidates:
            if _find_entry_package(frames) not in _SCHEDULING_PACKAGES:
                jobs.append(job := _describe_job(description, root, frames))
                job.is_thread = root is None or isinstance(root, threading.Thread)
                job.thread = root if isinstance(root, threading.Thread) else None
                job.is_user_thread = root in self._user_threads
        if callbacks := self._callbacks.list_objects():
            objects, global_names, modules = search_references(callbacks)
            jobs.append(BackgroundJob("a callback", objects, global_names, modules, is_callback=True))
        return jobs

    def list_writers(self) -> list[str]:
        """Describe the jobs of earlier cells that may write a file while the next cell runs."""
        jobs = self.list_jobs() if self._may_have_writers else []
        return [job.description for job in jobs if job.is_user_thread or job.is_busy()]

    def record_busy_jobs(self) -> set[str]:
        """Return the globals that they name. Call this before the tracer stops, and they run unobserved."""
        jobs = [job for job in self.list_jobs() if job.is_busy()]
        self._busy_descriptions = {job.description for job in jobs}
        return {name for job in jobs for name in job.global_names}

    def capture_jobs(self, jobs: list[BackgroundJob], changes: VariableChanges, state: State) -> list[str]:
        """Remember the `jobs` that can change a variable, and return why the cell is volatile, if it is."""
        reasons = [f"overlapped with {description}" for description in self.descriptions]
        ended = self._busy_descriptions.difference(job.description for job in jobs if job.is_busy())
        reasons += [f"left {description} running" for description in sorted(ended)]
        self._busy_descriptions = set()
        self.descriptions, self.exposed_names, self.local_modules = [], set(), set()
        self.thread_names.clear()
        variables = state.get_variables() if jobs else {}
        variables.update(item for group in changes.groups for item in group.variables.items())
        for job in jobs:
            holders = [
                name
                for name in changes.objects.keys() & variables.keys()
                if job.holds_any(changes.objects[name])
            ]
            # A value that cannot be saved counts as changed by every use anyway.
            names = {name for name in holders if not variables[name].error}
            names.update(_find_data_globals(job.global_names, variables))
            local_modules = set(filter(is_local_module, job.modules))
            if is_active := bool(names or local_modules or job.is_library_call or job.is_callback):
                self.descriptions.append(job.description)
                self.exposed_names |= names
                self.thread_names.update(names if job.is_thread else ())
                self.local_modules |= local_modules
            is_new = (
                job.is_user_thread or "__main__" in job.modules
            ) and job.description not in self._known_descriptions
            if not reasons and (is_active or is_new or (holders and job.has_pending_call())):
                reasons.append(f"left {job.description} running")
        self._known_descriptions = {
            job.description for job in jobs if job.is_user_thread or "__main__" in job.modules
        }
        self._may_have_writers = bool(jobs)
        _discard_contents(changes, {name for name in self.exposed_names if changes.objects.get(name)})
        return reasons

    def _start_thread(self, original: Function, thread: threading.Thread, /) -> Any:
        if is_user_call({__name__}):
            self._user_threads.add(thread)
        return original(thread)


def _discard_contents(changes: VariableChanges, names: set[str]) -> None:
    """Leave the groups of `names` unsaved, because their memory may change during the upload."""
    for group in changes.groups:
        if not names.isdisjoint(group.variables):
            others = {other.content for other in changes.groups if names.isdisjoint(other.variables)}
            changes.trees = [tree for tree in changes.trees if tree.content in others]
            group.content = NO_CONTENT
            for variable in group.variables.values():
                variable.error, variable.digest = HELD_BY_BACKGROUND_WORK, os.urandom(DIGEST_SIZE)


def _find_data_globals(names: set[str], variables: dict[str, Variable]) -> Iterator[str]:
    """Yield the globals that code with `names` can rebind or mutate."""
    for name in (closure := list(names)):
        if (variable := variables.get(name)) is None:
            if is_tracked_name(name) and name.isidentifier() and not hasattr(builtins, name):
                yield name
            continue
        closure += set(variable.global_names) - set(closure)
        if not (variable.error or variable.is_definition or variable.type_name in _CODE_TYPE_NAMES):
            yield name


def _start_visible_thread(original: Function, function: Function, *arguments: Any) -> Any:
    """Wait until the thread has a frame, as `threading` does."""
    has_started = threading.Event()

    def run_function(*call_arguments: Any, **keywords: Any) -> None:
        has_started.set()
        function(*call_arguments, **keywords)

    thread_id = original(run_function, *arguments)
    has_started.wait()
    return thread_id


def _list_tasks() -> set[Any]:
    asyncio = sys.modules["asyncio"]
    loop = asyncio._get_running_loop() or getattr(
        sys.modules["IPython.core.async_helpers"], "_asyncio_event_loop", None
    )
    # In a Jupyter kernel, the current task is the one that handles the cell.
    return asyncio.all_tasks(loop) - {asyncio.current_task(loop)} if loop else set()


def _iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    """Yield the outermost frame first."""
    frames = []
    while frame is not None:
        frames.append(frame)
        frame = frame.f_back
    return reversed(frames)


def _get_module_name(frame: FrameType) -> str:
    return str(dict.get(frame.f_globals, "__name__"))


def _find_entry_package(frames: list[FrameType]) -> str:
    packages = (get_package(name) for name in map(_get_module_name, frames) if name != __name__)
    return next((package for package in packages if package not in sys.stdlib_module_names), "")


def _describe_job(description: str, root: object, frames: list[FrameType]) -> BackgroundJob:
    local_values = [value for frame in frames for value in list(frame.f_locals.values())]
    code_objects = [frame.f_code for frame in frames if _get_module_name(frame) == "__main__"]
    objects, global_names, _ = search_references([root, *local_values], code_objects)
    job = BackgroundJob(description, objects, global_names, set(map(_get_module_name, frames)), code_objects)
    job.modules.update(
        str(getattr(getattr(root, name, None), "__module__", None) or "builtins")
        for name in ("_target", "function")
    )
    job.is_library_call = isinstance(root, threading.Thread) and not (
        root.daemon or all(is_audited(get_package(name)) for name in job.modules)
    )
    for frame in frames:
        if _get_module_name(frame) == "__main__":
            job.global_names |= analyze_code(frame.f_code).global_names
    return job

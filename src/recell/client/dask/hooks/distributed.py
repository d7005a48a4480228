"""Makes the `distributed` package attach to recell instead of starting a cluster of its own.

Classes only get a `__new__`, so every import path, subclass and saved reference works.
"""

import contextlib
import functools
import sys
from collections.abc import Callable
from typing import Any

from recell.client.dask.attached_client import AttachedClient
from recell.client.dask.attached_cluster import SCHEDULER_ADDRESS, AttachedCluster
from recell.client.dask.local.semantics import set_has_client
from recell.client.dask.waiting import AsCompleted, find_futures, wait_for_futures
from recell.client.session import get_session
from recell.tracing.scope import mark_volatile

# Every blocking request of a `distributed.Client` passes through `sync`; the others return at once.
_REQUEST_METHODS = ("compute", "get", "map", "persist", "submit", "sync")


def hook_distributed(distributed: Any) -> None:
    default_client = distributed.default_client

    def has_external_client() -> bool:
        try:
            return default_client() is not None
        except ValueError:
            return False

    def create_as_completed(*arguments: Any, **options: Any) -> AsCompleted | None:
        return None if has_external_client() else AsCompleted(*arguments, **options)

    def create_performance_report(*arguments: Any, **options: Any) -> object:
        if has_external_client():
            return None
        get_session().notify("performance_report() writes no file; see `recell dashboard`")
        return contextlib.nullcontext()

    def wait_for_progress(*futures: Any, **options: Any) -> None:
        wait_for_futures(futures)  # The kernel shows the progress of every cell's tasks.

    def get_client(*arguments: Any, **options: Any) -> Any:
        if arguments or options or has_external_client():
            return distributed.worker.get_client(*arguments, **options)
        return AttachedClient()

    # Dask itself calls `distributed.worker.get_client` to decide whether it can use distributed locks.
    get_client.__module__, get_client.__qualname__ = "distributed", "get_client"
    distributed.get_client = get_client
    _intercept_construction(distributed.Client, _create_client)
    _intercept_construction(distributed.LocalCluster, _create_cluster)
    _intercept_construction(distributed.as_completed, create_as_completed)
    _intercept_construction(distributed.performance_report, create_performance_report)
    _replace_function(distributed, "wait", wait_for_futures, has_external_client)
    _replace_function(distributed, "progress", wait_for_progress, has_external_client)
    futures_of = distributed.futures_of
    _replace_function(
        distributed,
        "futures_of",
        lambda o, client=None: futures_of(o, client) or find_futures(o),
        has_external_client,
    )


def make_clients_volatile(distributed: Any) -> None:
    for name in _REQUEST_METHODS:
        setattr(distributed.Client, name, _make_volatile(getattr(distributed.Client, name)))


def _create_client(address: Any = None, *arguments: Any, **options: Any) -> AttachedClient | None:
    import dask.config

    address = address or options.get("scheduler_file") or dask.config.get("scheduler-address", None)
    is_local = address is None or address == SCHEDULER_ADDRESS or isinstance(address, AttachedCluster)
    if is_local and not options.get("asynchronous"):
        get_session().notify("Client() is attached to the recell cluster; its worker options are ignored")
        set_has_client(True)
        return AttachedClient()
    get_session().notify(
        "this Client uses another Dask scheduler, so cells that use it run every time. "
        "Replace it with `client = Client()` to reuse results"
    )
    return None


def _create_cluster(*arguments: Any, **options: Any) -> AttachedCluster | None:
    if options.get("asynchronous"):
        return None
    get_session().notify("LocalCluster() is attached to the recell cluster and starts no process")
    return AttachedCluster()


def _intercept_construction(cls: Any, create: Callable[..., object]) -> None:
    """Make `cls(...)` return `create(...)` unless that is None. Subclasses are unaffected."""

    def construct(requested_class: type, /, *arguments: Any, **options: Any) -> object:
        replacement = create(*arguments, **options) if requested_class is cls else None
        return object.__new__(requested_class) if replacement is None else replacement

    cls.__new__ = staticmethod(construct)


def _replace_function(
    package: Any, name: str, replacement: Callable[..., Any], should_use_original: Callable[[], bool]
) -> None:
    original = getattr(package, name)

    @functools.wraps(original)
    def dispatch(*arguments: Any, **options: Any) -> Any:
        return (original if should_use_original() else replacement)(*arguments, **options)

    for module in (package, sys.modules[original.__module__]):
        setattr(module, name, dispatch)


def _make_volatile(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> Any:
        mark_volatile("used another Dask scheduler")
        return method(*arguments, **options)

    return call_method

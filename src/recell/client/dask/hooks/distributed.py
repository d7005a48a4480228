"""Makes the `distributed` package attach to recell instead of starting a cluster of its own.

Classes only get a `__new__`, so every import path, subclass and saved reference works.
"""

import contextlib
import functools
import importlib
import sys
from collections.abc import Callable
from typing import Any

from recell.client.dask.attached_client import AttachedClient, open_client
from recell.client.dask.attached_cluster import SCHEDULER_ADDRESS, AttachedCluster
from recell.client.dask.local.semantics import has_client
from recell.client.dask.local_resources import parse_local_resources, set_local_resources
from recell.client.dask.waiting import AsCompleted, find_futures, wait_for_futures
from recell.client.session import get_session
from recell.tracing.hooks.callers import is_user_call
from recell.tracing.scope import mark_volatile

# Every blocking request of a `distributed.Client` passes through `sync`; the others return at once.
_REQUEST_METHODS = ("compute", "get", "map", "persist", "submit", "sync")


def hook_distributed(distributed: Any) -> None:
    default_client, current = distributed.default_client, distributed.Client.current

    def has_external_client() -> bool:
        try:
            return default_client() is not None
        except ValueError:
            return False

    def is_attached() -> bool:
        return has_client() and not has_external_client()

    def create_lock(class_name: str, /, *arguments: Any, **options: Any) -> object:
        if not is_attached():
            return None
        return getattr(importlib.import_module("recell.client.dask.locks"), class_name)(*arguments, **options)

    def get_current_client(cls: type, *arguments: Any, **options: Any) -> Any:
        # A library that finds a current Client goes on to use its scheduler.
        return (
            AttachedClient() if is_user_call({__name__}) and is_attached() else current(*arguments, **options)
        )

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
        if arguments or options.get("address") or not is_attached():
            return distributed.worker.get_client(*arguments, **options)
        return AttachedClient()

    # Dask itself calls `distributed.worker.get_client` to decide whether it can use distributed locks.
    get_client.__module__, get_client.__qualname__ = "distributed", "get_client"
    distributed.get_client = get_client
    _intercept_construction(distributed.Client, _create_client)
    distributed.Client.current = classmethod(get_current_client)
    for name in ("Lock", "Semaphore"):
        _intercept_construction(getattr(distributed, name), functools.partial(create_lock, name))
    # A cell's tasks finish whether or not it keeps their Futures.
    _replace_function(distributed, "fire_and_forget", lambda obj: None, has_external_client)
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


def hook_jobqueue(jobqueue: Any) -> None:
    _intercept_construction(jobqueue.SLURMCluster, functools.partial(_create_batch_cluster, "slurm"))
    _intercept_construction(jobqueue.PBSCluster, functools.partial(_create_batch_cluster, "pbs"))


def make_clients_volatile(distributed: Any) -> None:
    for name in _REQUEST_METHODS:
        setattr(distributed.Client, name, _make_volatile(getattr(distributed.Client, name)))


def _create_client(address: Any = None, *arguments: Any, **options: Any) -> AttachedClient | None:
    import dask.config

    address = address or options.get("scheduler_file") or dask.config.get("scheduler-address", None)
    is_local = address is None or address == SCHEDULER_ADDRESS or isinstance(address, AttachedCluster)
    if is_local and not options.get("asynchronous"):
        get_session().notify("Client() is attached to the recell cluster; its worker options are ignored")
        if address is None:
            set_local_resources(parse_local_resources(options))
        elif isinstance(address, AttachedCluster):
            set_local_resources(address.local_resources)
        return open_client()
    get_session().notify(
        "this Client uses another Dask scheduler, so cells that use it run every time. "
        "Replace it with `client = Client()` to reuse results"
    )
    return None


def _create_cluster(*arguments: Any, **options: Any) -> AttachedCluster | None:
    if options.get("asynchronous"):
        return None
    get_session().notify("LocalCluster() is attached to the recell cluster and starts no process")
    cluster = AttachedCluster()
    if resources := parse_local_resources(options):
        cluster.local_resources = resources
        set_local_resources(resources)  # A Client may get only the address of the cluster.
    return cluster


def _create_batch_cluster(scheduler_name: str, /, *arguments: Any, **options: Any) -> AttachedCluster | None:
    from recell.client.dask.batch_cluster import create_batch_cluster

    if options.get("asynchronous"):
        return None
    if not get_session().file_view.get_view().environ.get("RECELL_CLUSTER"):
        get_session().notify(
            "batch jobs cannot reach the embedded cluster, so these will run Dask's own workers. "
            "Set RECELL_CLUSTER to run recell workers in them"
        )
        return None
    get_session().notify(f"{scheduler_name.upper()}Cluster() submits recell workers while tasks are queued")
    return create_batch_cluster(scheduler_name, *arguments, **options)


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

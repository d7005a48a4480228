"""What `distributed.Client()` returns in a recell kernel."""

import asyncio
import importlib.util
import inspect
import os
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Self

from dask.base import compute
from dask.delayed import delayed

from recell.client.dask.annotations import annotate_options, collect_call_options, report_ignored_options
from recell.client.dask.attached_cluster import SCHEDULER_ADDRESS, AttachedCluster, ClusterHandle
from recell.client.dask.evaluation import submit_keys
from recell.client.dask.futures import Future, gather_futures, parse_timeout, replace_futures
from recell.client.dask.local.semantics import has_client, set_has_client
from recell.client.dask.local_resources import translate_resources
from recell.client.dask.scheduler import dask_get
from recell.client.dask.waiting import find_futures
from recell.client.executor import Executor
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.client.task import Task, put, put_many
from recell.fingerprint.modules import hash_source_file, source_digests

# Options of `submit` and `map` that only affect where or when a task runs, and have no counterpart.
_SCHEDULING_HINTS = frozenset({"allow_other_workers", "fifo_timeout", "priority", "workers"})

# Closing a Client that was opened beside another leaves that other one as the default.
_inner_clients: "weakref.WeakSet[AttachedClient]" = weakref.WeakSet()


class _MemoryManager:
    """`Client.amm`. Results are in the store, so there is no worker memory to manage."""

    def start(self) -> None:
        """Do nothing."""

    stop = run_once = start

    def running(self) -> bool:
        return False


class AttachedClient(ClusterHandle):
    """The task and collection methods of `distributed.Client`, with their parameter names."""

    amm = _MemoryManager()
    cluster = AttachedCluster()

    def submit(self, func: Callable[..., Any], *args: Any, **kwargs: Any) -> Future:
        task, keywords = _create_task(func, **kwargs)
        return Future(task.submit(*replace_futures(args), **keywords), kwargs.get("key"))

    def map(
        self,
        func: Callable[..., Any],
        *iterables: Iterable[Any],
        batch_size: int | None = None,
        **kwargs: Any,
    ) -> list[Future]:
        if isinstance(keys := kwargs.get("key"), list):
            rows = zip(keys, *iterables, strict=False)
            return [self.submit(func, *arguments, **kwargs | {"key": key}) for key, *arguments in rows]
        task, keywords = _create_task(func, **kwargs)
        refs = task.map(*[replace_futures(list(iterable)) for iterable in iterables], **keywords)
        return list(map(Future, refs))

    def gather(self, futures: Any, errors: str = "raise", **hints: Any) -> Any:
        if isinstance(futures, set | frozenset):
            return type(futures)(self.gather(list(futures), errors))
        if isinstance(futures, Iterator):
            return (self.gather(item, errors) for item in futures)
        if errors == "skip" and isinstance(futures, list):
            futures = [item for item in futures if not isinstance(item, Future) or item.exception() is None]
        return gather_futures(futures)

    def scatter(self, data: Any, *hints: Any, **keyword_hints: Any) -> Any:
        if isinstance(data, dict):
            return dict(zip(data, map(Future, put_many(data.values()), data), strict=True))
        if isinstance(data, range | Iterator):
            data = list(data)
        if type(data) in (list, tuple, set, frozenset):
            return type(data)(map(Future, put_many(data)))
        return Future(put(data))

    def get(self, dsk: Any, keys: Any, **hints: Any) -> Any:
        with annotate_options(hints):
            return dask_get(dsk, keys)

    def compute(self, collections: Any, sync: bool = False, **hints: Any) -> Any:
        """Return a Future for a collection, or a list for a sequence of them; with `sync`, their values."""
        if not isinstance(collections, list | tuple | set | frozenset):
            return self.compute([collections], sync, **hints)[0]
        if sync:
            with annotate_options(hints):
                return list(compute(*collections, scheduler=dask_get))
        items = [
            delayed(item) if isinstance(item, list | tuple | set | dict) else item for item in collections
        ]
        with annotate_options(hints):
            return list(compute(*items, traverse=False, scheduler=_start_futures))

    def persist(self, collections: Any, **hints: Any) -> Any:
        with annotate_options(hints):
            if isinstance(collections, list | tuple | set | frozenset):
                return list(dask_get.persist(list(collections)))
            return dask_get.persist([collections])[0]

    def cancel(self, futures: Any, **hints: Any) -> None:
        RefList(future.ref for future in find_futures(futures)).cancel()

    def futures_of(self, futures: Any) -> list[Future]:
        return find_futures(futures)

    def get_executor(self, pure: bool = True, retries: int | None = None, **hints: Any) -> Executor:
        report_ignored_options(hints)
        resources = translate_resources(hints.get("resources"))
        return Executor(cache=pure, retries=retries or 0, resources=resources)

    def sync(self, func: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        """Call `func`, and wait for its result if it is a coroutine function."""
        keywords = {name: kwargs[name] for name in kwargs if name not in ("asynchronous", "callback_timeout")}
        if not inspect.iscoroutine(result := func(*args, **keywords)):
            return result
        timeout = parse_timeout(kwargs.get("callback_timeout"))
        with ThreadPoolExecutor(1) as thread:  # The kernel's thread already runs an event loop.
            return thread.submit(asyncio.run, asyncio.wait_for(result, timeout)).result()

    def run_on_scheduler(self, function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        return self.sync(function, *args, **kwargs)

    def run(self, function: Callable[..., Any], *args: Any, **kwargs: Any) -> dict[str, Any]:
        """Call `function` once, in the kernel, from which tasks get their environment and options."""
        keywords = {
            name: kwargs[name] for name in kwargs if name not in ("nanny", "on_error", "wait", "workers")
        }
        return {SCHEDULER_ADDRESS: self.sync(function, *args, **keywords)}

    def register_worker_callbacks(self, setup: Callable[[], Any]) -> dict[str, Any]:
        return self.run(setup)

    def rebalance(self, *arguments: Any, **hints: Any) -> None:
        """Do nothing: the store places and replicates results."""

    replicate = rebalance

    def scheduler_info(self, *arguments: Any, **hints: Any) -> dict[str, Any]:
        return {"type": "Scheduler", "address": SCHEDULER_ADDRESS, "workers": self.cluster.workers}

    def nthreads(self) -> dict[str, int]:
        return {name: worker["nthreads"] for name, worker in self.cluster.workers.items()}

    ncores = nthreads

    def close(self, *arguments: Any, **options: Any) -> None:
        """Leave the shared cluster running."""
        if self not in _inner_clients:
            set_has_client(False)

    shutdown = close

    def restart(self, **hints: Any) -> Self:
        """Do nothing: workers keep no state between tasks."""
        return self

    def as_current(self) -> Self:
        return self

    def upload_file(self, filename: str, **hints: Any) -> None:
        """Make the module `filename` importable here. Each task carries the local modules that it uses."""
        directory, file_name = os.path.split(path := os.path.abspath(filename))
        module_name, extension = os.path.splitext(file_name)
        os.stat(path)
        if extension in (".egg", ".zip", ".pyz"):
            raise NotImplementedError(
                f"upload_file under recell does not support archives such as {filename!r}"
            )
        if extension != ".py":
            get_session().notify(f"upload_file does not copy {file_name}; tasks can read it at {path}")
            return
        if directory not in sys.path and importlib.util.find_spec(module_name) is None:
            sys.path.append(directory)
        spec = importlib.util.find_spec(module_name)
        if not (spec and spec.origin and os.path.realpath(spec.origin) == os.path.realpath(path)):
            raise ValueError(
                f"upload_file cannot replace the module {module_name!r} ({spec and spec.origin}) with {path}"
            )
        if module_name in sys.modules and source_digests.get(spec.origin) not in (
            None,
            hash_source_file(path),
        ):
            importlib.reload(sys.modules[module_name])

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(f"A Client attached to recell does not support {name!r}")

    def __repr__(self) -> str:
        return "<Client: attached to recell>"


def open_client() -> AttachedClient:
    client = AttachedClient()
    if has_client():
        _inner_clients.add(client)
    set_has_client(True)
    return client


def _create_task(
    function: Callable[..., Any],
    /,
    pure: bool = True,
    retries: int | None = None,
    key: Any = None,
    resources: dict[str, float] | None = None,
    **keywords: Any,
) -> tuple[Task[..., Any], dict[str, Any]]:
    """Split the keywords of `submit` into a Task's options and the keyword arguments of `function`.

    As in Dask, calls with different values of `key` are different tasks.
    """
    if keywords.pop("actor", False) | keywords.pop("actors", False):
        raise NotImplementedError("A Client attached to recell does not support actor=True")
    report_ignored_options(keywords)
    arguments = {name: value for name, value in keywords.items() if name not in _SCHEDULING_HINTS}
    options = collect_call_options(key, retries=retries, resources=resources).get_task_options()
    return Task(function, version="" if key is None else repr(key), cache=pure, **options), replace_futures(
        arguments
    )


def _start_futures(dask_graph: Any, keys: list[Any]) -> list[Future]:
    results = submit_keys(dask_graph, keys)
    return [Future(result if isinstance(result, Ref) else put(result)) for result in results]

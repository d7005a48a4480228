"""The `task` decorator and `put`."""

import functools
import itertools
import sys
import types
from collections.abc import Callable, Iterable, Mapping, Sequence, Sized
from typing import Any, Generic, ParamSpec, TypeVar, cast, overload

from recell.client.batch import Batch
from recell.client.capture import Capture, CapturedArgument
from recell.client.local_calls import run_calls_locally
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.cluster.process_store import get_process_store
from recell.execution.task_context import get_task_context
from recell.fingerprint.values import serialize_many
from recell.formats.content import Payload
from recell.formats.resources import Resources, parse_resources
from recell.tracing.library_state.owners import get_class_module
from recell.tracing.locations.path_literals import source_paths
from recell.tracing.scope import mark_volatile

P = ParamSpec("P")
R = TypeVar("R")


class Task(Generic[P, R]):
    """A function whose calls can run on the cluster. Calling it directly is an ordinary local call."""

    # The identity of a function that names this task omits these (fingerprint/snapshot.py).
    __recell_scheduling_attributes__ = frozenset({"resources"})

    resources: Resources | None = None

    def __init__(
        self,
        function: Callable[P, R],
        *,
        name: str | None = None,
        retries: int = 0,
        timeout: float | None = None,
        version: str = "",
        cache: bool = True,
        cpus: int | None = None,
        memory: int | str | None = None,
        gpus: float | None = None,
        resources: Mapping[str, float] | None = None,
        walltime: float | str | None = None,
    ) -> None:
        if not callable(function):
            raise TypeError(f"function must be callable, not {function!r}; pass task options by keyword")
        if not isinstance(retries, int) or retries < 0:
            raise ValueError(f"retries must be a non-negative integer, not {retries!r}")
        if timeout is not None and not (isinstance(timeout, int | float) and timeout > 0):
            raise ValueError(f"timeout must be a positive number of seconds, not {timeout!r}")
        functools.update_wrapper(self, function, updated=())
        self.function = function
        self.name: str = name or getattr(function, "__name__", None) or type(function).__name__
        self.retries = retries
        self.timeout = timeout
        self.version = str(version)
        self.cache = bool(cache)
        if declared := parse_resources(cpus, memory, gpus, resources, walltime):
            self.resources = declared

    def __call__(self, /, *args: P.args, **kwargs: P.kwargs) -> R:
        return self.function(*args, **kwargs)

    def __get__(self, instance: object, owner: type | None = None) -> "Task[..., R]":
        """Bind a task that is defined as a method to `instance`."""
        if instance is None:
            return self
        return Task(types.MethodType(self.function, instance), **self.get_options())

    def get_options(self) -> dict[str, Any]:
        """Return the keyword arguments that create a task like this one."""
        options = {name: getattr(self, name) for name in ("name", "retries", "timeout", "version", "cache")}
        return options | (self.resources.get_options() if self.resources else {})

    def __repr__(self) -> str:
        return f"<recell task {self.name}>"

    def submit(self, /, *args: Any, **kwargs: Any) -> Ref:
        """Start one call and return at once. Code, globals and arguments are captured now."""
        return self._start_batch([[argument] for argument in args], kwargs)[0]

    def map(self, /, *iterables: Iterable[Any], **shared_kwargs: Any) -> RefList:
        """Start one call per element of the zipped `iterables`, each with `shared_kwargs`."""
        if not iterables:
            raise TypeError(f"{self.name}.map() needs at least one iterable")
        get_session().store.start_connections()  # The handshakes overlap with capturing the arguments.
        return self._start_batch(iterables, shared_kwargs)

    def _start_batch(self, iterables: Sequence[Iterable[Any]], kwargs: dict[str, Any]) -> RefList:
        session = get_session()
        captured = session.submitter.definitions.capture_definition(self)
        capture = Capture(session.store, captured.snapshot.scopes, bool(captured.snapshot.partial_globals))
        session.submitter.library_notices.check_modules(self.name, captured.snapshot.modules)
        roots = source_paths.get_portable_roots(captured.definition.group.view)

        def capture_values(values: Sequence[Any], parameter: int | str) -> Sequence[CapturedArgument]:
            if not isinstance(values, RefList):
                module_names = map(get_class_module, set(map(type, values)))
                session.submitter.library_notices.check_modules(self.name, module_names)
            return capture.capture_parameter(parameter, values, self.function, roots)

        keywords = {name: capture_values([value], name)[0] for name, value in kwargs.items()}
        columns: list[Sequence[CapturedArgument]]
        if all(map(_has_exact_length, iterables)):
            length = min((len(cast(Sized, item)) for item in iterables), default=1)
            columns = [
                capture_values(_take_items(item, length), position) for position, item in enumerate(iterables)
            ]
        else:
            # A generator may reuse one buffer, so each row is captured before the next is produced.
            rows = [
                [capture_values([value], position)[0] for position, value in enumerate(row)]
                for row in zip(*iterables, strict=False)
            ]
            length, columns = len(rows), list(zip(*rows, strict=True))
        if capture.errors:
            return self._run_uncached(
                capture, list(zip(*columns, strict=True)) if columns else [()] * length, keywords
            )
        trees = captured.trees + capture.trees
        definition = captured.include_whole_globals() if capture.reads_frames else captured.definition
        batch = Batch(definition, length, columns, keywords, trees, session.namespace)
        session.submitter.add_batch(batch)
        return RefList.from_column(batch)

    def _run_uncached(
        self,
        capture: Capture,
        rows: Sequence[Iterable[CapturedArgument]],
        keywords: dict[str, CapturedArgument],
    ) -> RefList:
        session = get_session()
        for parameter, error in capture.errors.items():
            label = parameter + 1 if isinstance(parameter, int) else repr(parameter)
            session.notify(
                f"Argument {label} of {self.name}: {error}. The calls run in this process, uncached"
            )
            mark_volatile(f"ran task {self.name}, whose argument {label} cannot be serialized")
        session.resume()
        session.store.put_trees(capture.trees)
        return run_calls_locally(
            self.name, lambda *args, **kwargs: put(self(*args, **kwargs)), rows, keywords
        )


@overload
def task(function: Callable[P, R], /, **options: Any) -> Task[P, R]: ...


@overload
def task(**options: Any) -> Callable[[Callable[P, R]], Task[P, R]]: ...


def task(function: Any = None, /, **options: Any) -> Any:
    """Make `function` a Task.

    `retries` is the number of further attempts after an exception, and `timeout` limits each attempt, in
    seconds. A new `version` discards saved results. With `cache=False` every call executes.
    Each call reserves `cpus`, `memory`, `gpus` and the named `resources` of a worker, whose job has at least
    `walltime` left. These five are no part of the task's identity.
    """
    return functools.partial(Task, **options) if function is None else Task(function, **options)


def put(value: object) -> Ref:
    """Save `value` and return its Ref."""
    return put_many([value])[0]


def put_many(values: Iterable[object]) -> list[Ref]:
    store = get_process_store() if get_task_context() else get_session().store
    if not get_task_context():
        get_session().resume()
    items = serialize_many(values)
    payloads = [item for item in items if isinstance(item, Payload)]
    stored = iter(store.put(payloads) if payloads else ())
    return list(RefList.from_contents([item if isinstance(item, bytes) else next(stored) for item in items]))


def _has_exact_length(iterable: Iterable[Any]) -> bool:
    """Return whether `len` counts the items of `iterable`. That of a DataFrame, for example, does not."""
    cls = type(iterable)
    if cls in (RefList, list, tuple, range, set, frozenset, dict):
        return True
    numpy = sys.modules.get("numpy")
    return numpy is not None and cls is numpy.ndarray


def _take_items(iterable: Iterable[Any], length: int) -> Sequence[Any]:
    if isinstance(iterable, RefList):
        return iterable if len(iterable) == length else iterable[:length]
    return list(itertools.islice(iterable, length))

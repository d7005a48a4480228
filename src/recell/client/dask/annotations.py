"""Turns Dask's scheduling options and annotations into the options of tasks. No identity includes them."""

import functools
import itertools
from collections.abc import Mapping
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

from dask.base import annotate, get_annotations

from recell.client.dask.graph.nodes import Node, collect_unsaved_nodes
from recell.client.dask.layers.writer import get_key_name
from recell.client.dask.local_resources import translate_resources
from recell.client.session import get_session
from recell.formats.resources import Resources, merge_resources, parse_resources

_RESOURCE_NAMES = ("cpus", "memory", "gpus", "resources", "walltime")
_IGNORED_NAMES = ("workers", "priority")


class SchedulingOptions(NamedTuple):
    retries: int = 0
    resources: Resources | None = None

    def get_task_options(self) -> dict[str, Any]:
        return {"retries": self.retries, **(self.resources.get_options() if self.resources else {})}


def report_ignored_options(options: Mapping[str, Any]) -> None:
    for name in filter(options.get, _IGNORED_NAMES):
        get_session().notify(
            f"Dask's `{name}` option has no effect under recell; `resources` selects workers"
        )


def annotate_options(options: Mapping[str, Any]) -> AbstractContextManager[Any]:
    """Apply the `options` of a call such as `compute` to all tasks that start in this context."""
    names = filter(options.get, ("retries", "resources", *_IGNORED_NAMES))
    annotations = {name: options[name] for name in names}
    return annotate(**annotations) if annotations else nullcontext()


def collect_call_options(key: object, **options: Any) -> SchedulingOptions:
    """Return the `options` of `submit` or `map`, with the open `dask.annotate` context for defaults."""
    report_ignored_options(annotations := get_annotations())
    return _parse_annotations(annotations | {name: value for name, value in options.items() if value}, key)


class Annotations:
    """Those of the `dask.annotate` context that is open now, and of `layers`, a live view by name."""

    def __init__(self, layers: Mapping[Any, Mapping[str, Any]]) -> None:
        self._common = get_annotations()
        self._layers = layers
        self._reported_count = 0
        report_ignored_options(self._common)

    def collect_options(self, root: Node) -> SchedulingOptions:
        """Return the maximum over the steps of the task that computes `root`."""
        if not (self._common or self._layers):
            return SchedulingOptions()
        if self._reported_count < len(self._layers):
            for annotations in itertools.islice(self._layers.values(), self._reported_count, None):
                report_ignored_options(annotations)
            self._reported_count = len(self._layers)
        nodes = collect_unsaved_nodes([root], ())[0] if self._layers else [root]
        options = [
            _parse_annotations({**self._common, **self._layers.get(get_key_name(node.key), {})}, node.key)
            for node in nodes
        ]
        resources = functools.reduce(merge_resources, [item.resources for item in options])
        return SchedulingOptions(max(item.retries for item in options), resources)


def _parse_annotations(annotations: Mapping[str, Any], key: object) -> SchedulingOptions:
    """An annotation may be a function of `key`."""
    values = {
        name: value(key) if callable(value := annotations[name]) else value
        for name in annotations.keys() & {"retries", *_RESOURCE_NAMES}
    }
    if not isinstance(retries := values.pop("retries", 0) or 0, int):
        raise ValueError(f"retries must be an integer or a function of the key, not {retries!r}")
    if "resources" in values:
        values["resources"] = translate_resources(values["resources"])
    return SchedulingOptions(retries, parse_resources(**values) if values else None)

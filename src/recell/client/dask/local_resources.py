"""The `resources` that a `LocalCluster` gives its workers, which a recell worker stands in for.

A task that asks for one reserves the same fraction of a worker as it would of that whole cluster.
"""

from collections.abc import Mapping
from typing import Any

import dask.config
from dask.system import CPU_COUNT

from recell.formats.resources import LOCAL_CLUSTER_PREFIX, parse_named_resources

# An option of Dask, so that a restored cell sets it again. Every computation depends on the section "recell".
_SETTING = "recell-local-resources"
# The amounts of one worker, and the options that determine the worker count on a given machine.
LocalResources = tuple[tuple[tuple[str, float], ...], int | None, int | None, bool]


def parse_local_resources(options: Mapping[str, Any]) -> LocalResources | None:
    """`options` are the keyword arguments of `LocalCluster`."""
    resources = options.get("resources") or dask.config.get("distributed.worker.resources", None)
    if not resources:
        return None
    amounts = tuple(sorted(parse_named_resources(resources).items()))
    uses_processes = options.get("processes") is not False
    return amounts, options.get("n_workers"), options.get("threads_per_worker"), uses_processes


def set_local_resources(resources: LocalResources | None) -> None:
    if resources != dask.config.get(_SETTING, None):
        dask.config.set({_SETTING: resources})


def translate_resources(resources: Any) -> Any:
    """Return Dask's `resources` of a task as those of `recell.task`."""
    if not (resources and (setting := dask.config.get(_SETTING, None))):
        return resources
    amounts, worker_count, thread_count, uses_processes = setting
    if not worker_count and uses_processes:
        from distributed.deploy.utils import nprocesses_nthreads  # Dask works without this package.

        worker_count = CPU_COUNT // thread_count if thread_count else nprocesses_nthreads()[0]
    translated = parse_named_resources(resources)
    for name, amount in amounts:
        if (demand := translated.pop(name, 0)) > amount:
            raise ValueError(
                f"resources has {name}={demand:g}, but a worker of the LocalCluster has {amount:g}"
            )
        if demand:
            translated[LOCAL_CLUSTER_PREFIX + name] = demand / (amount * (worker_count or 1))
    return translated

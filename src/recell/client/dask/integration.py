"""Routes a kernel's Dask work to recell. Nothing is imported until user code imports Dask."""

import functools
import re
import sys
from typing import Any

from recell.client.dask.dataset_names import install_name_hook
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.trace import ObservationKind
from recell.libraries.import_hooks import call_after_import
from recell.libraries.patching import patch_function, replace_function
from recell.tracing.hooks.callers import is_user_call
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note

# With older releases a task's changes to its arguments would be lost, so Dask's own schedulers stay in use.
MIN_DASK_VERSION = (2025, 5)
_TOKENIZING_MODULES = frozenset(
    {__name__, patch_function.__module__, "dask.hashing", "dask.tokenize", "dask.utils"}
)


@functools.cache
def install() -> None:
    """Make recell the default Dask scheduler of this process, and make `Client()` attach to it."""
    call_after_import("dask", _configure_dask)
    call_after_import("dask.array.random", _expose_random_state)
    call_after_import("distributed", _hook_distributed)
    call_after_import("dask_jobqueue", _hook_jobqueue)
    call_after_import("xarray.backends.writers", _guard_zarr_writes)
    call_after_import("xarray.backends.api", _guard_zarr_writes)  # Older releases define `to_zarr` here.
    call_after_import("xarray.core.datatree_io", _guard_zarr_writes)  # And `_datatree_to_zarr` here.
    call_after_import("xarray", _hook_xarray)
    install_name_hook()
    patch_function("dask.hashing", "hash_buffer", _hash_buffer)
    patch_function(
        "iris.fileformats.netcdf._dask_locks",
        "get_dask_array_scheduler_type",
        _get_scheduler_type,
        is_optional=True,
    )


def _get_version(dask: Any) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", dask.__version__)[:2]))


def _configure_dask(dask: Any) -> None:
    from recell.client.dask.scheduler import dask_get

    if _get_version(dask) < MIN_DASK_VERSION:
        return
    # Defaults survive `dask.config.refresh()`. The other shuffle methods need one disk or Dask's own workers.
    dask.config.update_defaults({"scheduler": dask_get, "dataframe": {"shuffle": {"method": "tasks"}}})
    patch_function("dask._task_spec", "GraphNode._verify_values", _verify_values, is_optional=True)
    # A large tree has enough lists to start several collections of the whole heap.
    replace_function("dask.array._reductions_generic", "partial_reduce", pause_cyclic_gc(), is_optional=True)
    if _get_version(dask) < (2027, 1):
        dask.persist = dask.base.persist = _delegate_persist(dask.base, dask_get)


def _verify_values(original: Any, node: Any, values: Any) -> None:
    """Dask copies the keys of all results for each node, so unpacking many results takes quadratic time."""
    if not all(key in values for key in node.dependencies):
        original(node, values)


def _hash_buffer(original: Any, /, *arguments: Any, **options: Any) -> Any:
    """The installed hash functions matter if user code asks for a token. They otherwise only name tasks."""
    if is_user_call(_TOKENIZING_MODULES):
        for name in ("cityhash", "mmh3", "xxhash"):
            add_note(NoteKind.LIBRARY_INPUT, name, ObservationKind.MODULE.name)
    return original(*arguments, **options)


def _get_scheduler_type(original: Any) -> Any:
    """iris refuses a scheduler that it does not know. Its writes run in this process, as with threads."""
    import dask.config

    from recell.client.dask.scheduler import dask_get

    with dask.config.set({"scheduler": "threads"} if dask.config.get("scheduler", None) is dask_get else {}):
        return original()


def _hook_xarray(xarray: Any) -> None:
    """Both names of a function must be one object, or it could not be pickled."""
    patch_function("xarray.backends.api", "open_mfdataset", _open_datasets)
    if api := sys.modules.get("xarray.backends.api"):
        xarray.open_mfdataset = api.open_mfdataset
        patch_function(module_name := xarray.save_mfdataset.__module__, "save_mfdataset", _save_datasets)
        xarray.save_mfdataset = sys.modules[module_name].save_mfdataset


def _save_datasets(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    if "dask.array" in sys.modules:
        from recell.client.dask.hooks.netcdf_files import write_files_in_tasks

        if write_files_in_tasks(original, *args, **kwargs):
            return None
    return original(*args, **kwargs)


def _open_datasets(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not kwargs.get("parallel"):
        return original(*args, **kwargs)
    from recell.client.dask.hooks.nested_datasets import open_path_grid

    with pause_cyclic_gc():
        dataset = open_path_grid(original, *args, **kwargs)
        return original(*args, **kwargs) if dataset is None else dataset


def _delegate_persist(base: Any, delegate: Any) -> Any:
    """Older releases ignore a scheduler's `persist` method, and would load every block into this process."""
    original = base.persist

    @functools.wraps(original)
    def persist(*arguments: Any, traverse: bool = True, scheduler: Any = None, **options: Any) -> Any:
        collections, repack = base.unpack_collections(*arguments, traverse=traverse)
        if collections and base.get_scheduler(scheduler=scheduler, collections=collections) is delegate:
            return repack(delegate.persist(collections))
        return original(*arguments, traverse=traverse, scheduler=scheduler, **options)

    return persist


def _expose_random_state(random_module: Any) -> None:
    """Add numpy's `get_state` and `set_state`, through which a notebook saves Dask's global generator."""
    from recell.client.dask.internals import get_global_generator

    random_module.get_state = lambda: get_global_generator(random_module).get_state()
    random_module.set_state = lambda state: get_global_generator(random_module).set_state(state)


def _hook_distributed(distributed: Any) -> None:
    from recell.client.dask.hooks.distributed import hook_distributed, make_clients_volatile

    make_clients_volatile(distributed)
    if _get_version(sys.modules["dask"]) >= MIN_DASK_VERSION:
        hook_distributed(distributed)


def _hook_jobqueue(jobqueue: Any) -> None:
    from recell.client.dask.hooks.distributed import hook_jobqueue

    if _get_version(sys.modules["dask"]) >= MIN_DASK_VERSION:
        hook_jobqueue(jobqueue)


def _guard_zarr_writes(writers: Any) -> None:
    from recell.client.dask.hooks.zarr_overwrite import guard_to_zarr

    for name in vars(writers).keys() & {"to_zarr", "_datatree_to_zarr"}:
        setattr(writers, name, guard_to_zarr(getattr(writers, name)))

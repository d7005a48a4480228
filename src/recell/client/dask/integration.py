"""Routes a kernel's Dask work to recell. Nothing is imported until user code imports Dask."""

import functools
from typing import Any

from recell.tracing.import_hooks import call_after_import


@functools.cache
def install() -> None:
    """Make recell the default Dask scheduler of this process, and make `Client()` attach to it."""
    call_after_import("dask", _configure_dask)
    call_after_import("dask.array.random", _expose_random_state)
    call_after_import("distributed", _hook_distributed)
    call_after_import("xarray.backends.writers", _guard_zarr_writes)


def _configure_dask(dask: Any) -> None:
    from recell.client.dask.scheduler import dask_get

    # Defaults survive `dask.config.refresh()`. The other shuffle methods need one disk or Dask's own workers.
    dask.config.update_defaults({"scheduler": dask_get, "dataframe": {"shuffle": {"method": "tasks"}}})


def _expose_random_state(random_module: Any) -> None:
    """Add numpy's `get_state` and `set_state`, through which a notebook saves Dask's global generator."""
    from recell.client.dask.internals import get_global_generator

    random_module.get_state = lambda: get_global_generator(random_module).get_state()
    random_module.set_state = lambda state: get_global_generator(random_module).set_state(state)


def _hook_distributed(distributed: Any) -> None:
    from recell.client.dask.hooks.distributed import hook_distributed

    hook_distributed(distributed)


def _guard_zarr_writes(writers: Any) -> None:
    from recell.client.dask.hooks.zarr_overwrite import guard_to_zarr

    writers.to_zarr = guard_to_zarr(writers.to_zarr)

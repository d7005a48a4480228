"""Without a `Client`, Dask's tasks share the caller's libraries, with all that the caller changed in them."""

import sys
from collections.abc import Iterable, Set

from recell.client.dask.local.semantics import has_client
from recell.fingerprint.library_objects import find_changed_packages
from recell.fingerprint.modules import is_user_module
from recell.formats.errors import SerializationError

_DASK_COLLECTION_PACKAGES = ("dask.array", "dask.bag", "dask.dataframe")


def get_packages(module_names: Iterable[str]) -> frozenset[str]:
    """Return the third-party packages of `module_names`. Each Dask collection is a package of its own."""
    packages = {
        ".".join(name.split(".")[: 2 if name.startswith(_DASK_COLLECTION_PACKAGES) else 1])
        for name in module_names
    }
    return frozenset(name for name in packages - sys.stdlib_module_names if not is_user_module(name))


def check_library_state(packages: Set[str]) -> None:
    """Raise SerializationError if a function that uses `packages` would miss such a change on a worker."""
    if not has_client() and (changed := find_changed_packages(packages)):
        raise SerializationError(
            f"the notebook changed the state of {', '.join(sorted(changed))}, which workers do not have "
            "(open a Client() if the function does not need it)"
        )

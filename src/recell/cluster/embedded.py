"""Chooses the cluster that a client uses."""

import os

from recell.cluster.config import ClusterConfig, load_config
from recell.formats.errors import InvalidInputError


def resolve_cluster(path: str | os.PathLike[str] | None = None) -> ClusterConfig:
    """Load the cluster file at `path` or `$RECELL_CLUSTER`."""
    path = path or os.environ.get("RECELL_CLUSTER")
    if not path:
        raise InvalidInputError("RECELL_CLUSTER is not set")
    return load_config(path)

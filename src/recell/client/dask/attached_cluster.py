"""What `distributed.LocalCluster()` returns in a recell kernel."""

import importlib
from typing import Any, Self

from recell.client.dask.local_resources import LocalResources
from recell.client.session import get_session
from recell.execution.protocol import GET_QUEUE_STATUS
from recell.tracing.scope import mark_volatile

SCHEDULER_ADDRESS = "recell://"


class ClusterHandle:
    """A handle on the session's cluster. It holds no connection, so a restored one works on any cluster."""

    __recell_immutable__ = True

    asynchronous = False
    dashboard_link = ""
    status = "running"

    def close(self, *arguments: Any, **options: Any) -> None:
        """Do nothing: the cluster is shared."""

    def wait_for_workers(self, *arguments: Any, **options: Any) -> None:
        """Return at once: tasks stay queued until workers join."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


class AttachedCluster(ClusterHandle):
    scheduler_address = SCHEDULER_ADDRESS
    local_resources: LocalResources | None = None

    @property
    def workers(self) -> dict[str, dict[str, Any]]:
        mark_volatile("listed the cluster's workers")
        store = get_session().store
        status = store.run(store.client.call_any(GET_QUEUE_STATUS, None))
        return {item.node_id: {"name": item.node_id, "nthreads": item.slot_count} for item in status.workers}

    def scale(self, *arguments: Any, **options: Any) -> None:
        get_session().notify("scale() and adapt() do not resize the shared cluster; see `recell workers`")

    def adapt(self, *arguments: Any, **options: Any) -> None:
        self.scale()

    def get_client(self) -> Any:
        return importlib.import_module("distributed").Client(self)

    def __repr__(self) -> str:
        return "<LocalCluster: attached to recell>"

"""The limits and resource usage of a node process."""

import contextlib
import resource
import time

import psutil

from recell.cluster.credentials import get_expiry
from recell.rpc.credential import Credential
from recell.rpc.server import Server

_DESCRIPTOR_LIMIT = 65_536


class ProcessMetrics:
    def __init__(self, server: Server, credential: Credential) -> None:
        self._server = server
        self._expiry_time = get_expiry(credential).timestamp()
        self._process = psutil.Process()
        self._resident_size = 0
        self._start_time = time.monotonic()

    def get_metrics(self) -> dict[str, float]:
        request_counts = self._server.request_counts.items()
        with contextlib.suppress(OSError):  # Reading it needs a free descriptor.
            self._resident_size = self._process.memory_info().rss
        return {f"rpc_{name.replace('.', '_')}_total": count for name, count in request_counts} | {
            "uptime_seconds": time.monotonic() - self._start_time,
            "cpu_seconds_total": time.process_time(),
            "resident_memory_bytes": self._resident_size,
            "open_connections": len(self._server.peers),
            "certificate_expiry_seconds": self._expiry_time,
        }


def raise_descriptor_limit() -> None:
    """A store node has several connections for each worker, and the usual soft limit is 1,024."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    target = _DESCRIPTOR_LIMIT if hard_limit == resource.RLIM_INFINITY else min(_DESCRIPTOR_LIMIT, hard_limit)
    with contextlib.suppress(OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, target), hard_limit))

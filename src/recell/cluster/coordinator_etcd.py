"""The coordinator of a multi-machine cluster: etcd, through its JSON gateway."""

import asyncio
import base64
import contextlib
import http.client
import re
import select
import threading
import time
import urllib.parse
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec

from recell.cluster.coordinator import Coordinator, Record, Snapshot, Space
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.credential import Credential, create_tls_context

GATEWAY_ERRORS = (OSError, http.client.HTTPException, msgspec.DecodeError)
PAGE_SIZE = 1000
"""Records per response, so that a large read does not exceed the timeout that detects a failed member."""

_READ_TIMEOUT = 1.0
_WRITE_TIMEOUT = 3.0
_MAINTENANCE_TIMEOUT = 120.0
_RETRY_DURATION = 4.0
_RETRY_INTERVAL = 0.05
# In the order of the fields of Space.
_SPACE_METRICS = (
    b"etcd_mvcc_db_total_size_in_use_in_bytes",
    b"etcd_mvcc_db_total_size_in_bytes",
    b"etcd_server_quota_backend_bytes",
)
_NO_SPACE_MESSAGE = "database space exceeded"
_NO_SPACE_ADVICE = (
    "restart the etcd members with a larger ETCD_QUOTA_BACKEND_BYTES, then drop old runs with `recell prune`"
)


class EtcdCoordinator(Coordinator):
    """Uses one member until it fails, then the next. Every key is stored under `key_prefix`."""

    def __init__(self, endpoints: Sequence[str], credential: Credential | None, key_prefix: str) -> None:
        self._endpoints = endpoints
        self._tls_context = None if credential is None else create_tls_context(credential, False)
        self._key_prefix = key_prefix.encode()
        self._endpoint_index = 0
        self._idle_connections: list[list[http.client.HTTPConnection]] = [[] for _ in endpoints]
        self._lock = threading.Lock()
        self._executor = ThreadPoolExecutor(32, thread_name_prefix="coordinator")

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        with self._lock:
            for connections in self._idle_connections:
                while connections:
                    connections.pop().close()

    async def measure_space(self) -> Space | None:
        """Return that of the fullest member that answers, because any one of them can stop all writes."""
        loop, indexes = asyncio.get_running_loop(), range(len(self._endpoints))
        spaces = await asyncio.gather(
            *(loop.run_in_executor(self._executor, self._read_space, item) for item in indexes)
        )
        return max(filter(None, spaces), key=lambda item: item.file_bytes / item.quota_bytes, default=None)

    async def reclaim_space(self, max_file_fraction: float) -> None:
        """A paged read that is in progress fails, and a member serves nothing while it is defragmented."""
        revision = (await self.read()).revision

        def post_to_member(index: int, path: str, request: object) -> None:
            with (
                contextlib.suppress(*GATEWAY_ERRORS),
                contextlib.closing(self._acquire_connection(index)) as connection,
            ):
                post_request(connection, path, msgspec.json.encode(request), _MAINTENANCE_TIMEOUT)
                _disarm_space_alarms(connection)

        def run_requests() -> None:
            post_to_member(self._endpoint_index, "kv/compaction", {"revision": revision, "physical": True})
            for index in range(len(self._endpoints)):
                space = self._read_space(index)
                if space and space.file_bytes >= max_file_fraction * space.quota_bytes:
                    post_to_member(index, "maintenance/defragment", {})

        await asyncio.get_running_loop().run_in_executor(self._executor, run_requests)

    def _read_space(self, index: int) -> Space | None:
        with (
            contextlib.suppress(*GATEWAY_ERRORS),
            contextlib.closing(self._acquire_connection(index)) as connection,
        ):
            connection.request("GET", "/metrics")
            values = dict(
                re.findall(rb"^(etcd_\w+_bytes) (\S+)$", connection.getresponse().read(), re.MULTILINE)
            )
            space = Space(*(int(float(values.get(name, 0))) for name in _SPACE_METRICS))
            return space if space.quota_bytes > 0 else None
        return None

    async def _execute_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None:
        request = self._encode_transaction(conditions, writes, read_prefixes)
        deadline = time.monotonic() + _RETRY_DURATION

        def run_requests() -> Snapshot | None:
            response = self._post_with_failover("kv/txn", request, bool(writes), deadline)
            if not response.get("succeeded"):
                return None
            revision = int(response["header"]["revision"])
            records: dict[str, Record] = {}
            for prefix, result in zip(read_prefixes, response["responses"][len(writes) :], strict=False):
                records.update(self._iterate_records(result["response_range"], prefix, revision))
            return Snapshot(revision, dict(sorted(records.items())))

        return await asyncio.get_running_loop().run_in_executor(self._executor, run_requests)

    def _iterate_records(
        self, page: dict[str, Any], prefix: str, revision: int
    ) -> Iterator[tuple[str, Record]]:
        """Yield the records of `page` and of the later pages of `prefix`, all as of `revision`."""
        while True:
            for item in page.get("kvs", ()):
                key = base64.b64decode(item["key"])
                record = Record(base64.b64decode(item.get("value", "")), int(item["mod_revision"]))
                yield key.removeprefix(self._key_prefix).decode(), record
            if not page.get("more"):
                return
            request = msgspec.json.encode(
                {**self._build_range(prefix), "key": key + b"\0", "revision": revision}
            )
            page = self._post_with_failover("kv/range", request, False, time.monotonic() + _RETRY_DURATION)

    def _build_range(self, prefix: str) -> dict[str, Any]:
        key = self._key_prefix + prefix.encode()
        return {"key": key, "range_end": key + b"\xff", "limit": PAGE_SIZE}

    def _encode_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> bytes:
        def encode_key(key: str) -> bytes:
            return self._key_prefix + key.encode()

        comparisons = [
            {"key": encode_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in conditions.items()
        ]
        operations: list[dict[str, Any]] = [
            {"request_delete_range": {"key": encode_key(key)}}
            if value is None
            else {"request_put": {"key": encode_key(key), "value": value}}
            for key, value in writes.items()
        ]
        operations += [{"request_range": self._build_range(prefix)} for prefix in read_prefixes]
        # etcd evaluates a transaction with no operations on the local member, without a quorum.
        operations = operations or [{"request_range": {"key": self._key_prefix, "count_only": True}}]
        return msgspec.json.encode({"compare": comparisons, "success": operations})

    def _post_with_failover(
        self, path: str, request: bytes, has_writes: bool, deadline: float
    ) -> dict[str, Any]:
        """Retry reads until `deadline`, and writes only while no member can have received them."""
        failure = "too many concurrent requests"
        while time.monotonic() < deadline:
            index = self._endpoint_index
            connection = None
            try:
                connection = self._acquire_connection(index)
                response = post_request(
                    connection, path, request, _WRITE_TIMEOUT if has_writes else _READ_TIMEOUT
                )
            except GATEWAY_ERRORS as error:
                failure = f"{self._endpoints[index]}: {error}"
                with self._lock:
                    if self._endpoint_index == index:
                        self._endpoint_index = (index + 1) % len(self._endpoints)
                if connection is not None:
                    if _NO_SPACE_MESSAGE in failure:
                        failure += f"; {_NO_SPACE_ADVICE}"
                        _disarm_space_alarms(connection)
                    connection.close()
                    if has_writes:
                        break
                time.sleep(_RETRY_INTERVAL)
            else:
                with self._lock:
                    self._idle_connections[index].append(connection)
                return response
        raise ClusterUnavailableError(f"etcd is unavailable ({failure})")

    def _acquire_connection(self, index: int) -> http.client.HTTPConnection:
        with self._lock:
            while self._idle_connections[index]:
                connection = self._idle_connections[index].pop()
                if _is_reusable(connection):
                    return connection
                connection.close()
        url = urllib.parse.urlsplit(self._endpoints[index])
        if url.scheme == "https":
            connection = http.client.HTTPSConnection(
                url.netloc, timeout=_READ_TIMEOUT, context=self._tls_context
            )
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=_READ_TIMEOUT)
        connection.connect()
        return connection


def _disarm_space_alarms(connection: http.client.HTTPConnection) -> None:
    """An alarm refuses writes until it is disarmed. etcd raises it again if the quota is still exceeded."""
    with contextlib.suppress(*GATEWAY_ERRORS):
        for alarm in post_request(connection, "maintenance/alarm", b"{}", _READ_TIMEOUT).get("alarms", ()):
            if alarm.get("alarm") == "NOSPACE":
                request = msgspec.json.encode({**alarm, "action": "DEACTIVATE"})
                post_request(connection, "maintenance/alarm", request, _READ_TIMEOUT)


def _is_reusable(connection: http.client.HTTPConnection) -> bool:
    """An idle connection is readable only if the server has closed it."""
    if connection.sock is None:
        return False
    poller = select.poll()
    poller.register(connection.sock, select.POLLIN)
    return not poller.poll(0)


def post_request(
    connection: http.client.HTTPConnection, path: str, request: bytes, timeout: float
) -> dict[str, Any]:
    """Send a JSON request on an open connection to the gateway. Raises one of `GATEWAY_ERRORS`."""
    if connection.sock is None:  # The server closed it after the last response.
        connection.connect()
    connection.sock.settimeout(timeout)
    # With this header a member that has no leader fails at once instead of after its request timeout.
    connection.request("POST", f"/v3/{path}", request, {"Grpc-Metadata-hasleader": "true"})
    response = connection.getresponse()
    body = response.read()
    if response.status != 200:
        raise http.client.HTTPException(f"status {response.status}: {body[:200].decode(errors='replace')}")
    return msgspec.json.decode(body, type=dict[str, Any])

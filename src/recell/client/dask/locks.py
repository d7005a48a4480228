"""`distributed.Lock` and `distributed.Semaphore` for the notebooks of one directory and their tasks.

Each lease is an index entry that its holder takes by compare-and-swap, and then keeps changing. A waiter
takes over a lease that has not changed for LEASE_TIMEOUT on its own clock, so a holder that dies blocks
nobody for good.
"""

import asyncio
import concurrent.futures
import math
import os
import time
from dataclasses import dataclass
from typing import Any, Self

from recell.client.dask.futures import parse_timeout
from recell.client.dask.held_leases import held_leases
from recell.client.session import get_session
from recell.cluster.store_client import StoreClient
from recell.execution.task_context import get_task_context
from recell.formats.content import INLINE_TAG
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.trace import EffectKind
from recell.tracing.recording.access_log import Write
from recell.tracing.scope import share_staged_writes
from recell.tracing.tracer import start_tracer

# In seconds. The first is Dask's default.
LEASE_TIMEOUT = 30.0
MIN_POLL_INTERVAL = 0.002
MAX_POLL_INTERVAL = 0.2


@dataclass
class _Lease:
    client: StoreClient
    key: Key
    entry: Entry
    is_released: asyncio.Event

    async def swap_holder(self, token: bytes) -> bool:
        """Replace the entry if it is still the one last seen. An empty `token` marks the lease as free."""
        entry = Entry(self.entry.variant, INLINE_TAG + token)
        if (
            is_swapped := entry
            in (await self.client.replace([(self.key, self.entry, entry)], are_markers=True))[0]
        ):
            self.entry = entry
        return is_swapped

    async def renew_until_released(self) -> None:
        while not self.is_released.is_set():
            try:
                await asyncio.wait_for(self.is_released.wait(), LEASE_TIMEOUT / 6)
            except TimeoutError:
                await self.swap_holder(os.urandom(16))
        await self.swap_holder(b"")


class Semaphore:
    """Has the parameters and methods of Dask's class. A copy holds none of the original's leases."""

    __recell_immutable__ = True

    def __init__(self, max_leases: int = 1, name: object = None, *hints: Any, **keyword_hints: Any) -> None:
        self.max_leases = max_leases
        self.name = f"semaphore-{os.urandom(16).hex()}" if name is None else name
        self._leases: list[tuple[_Lease, concurrent.futures.Future[None]]] = []

    def acquire(self, timeout: float | str | None = None) -> bool:
        store, seconds = get_session().store, parse_timeout(timeout)
        deadline = math.inf if seconds is None else time.monotonic() + seconds
        share_staged_writes()  # An attempt that has done so avoids a restart, which would abandon the lease.
        if lease := store.run(self._take_lease(store.client, self._make_key(), deadline)):
            renewal = asyncio.run_coroutine_threadsafe(lease.renew_until_released(), store.loop)
            self._leases.append((lease, renewal))
            held_leases.add_lease(lease, repr(self))
        return lease is not None

    def release(self) -> bool:
        if not self._leases:
            raise RuntimeError(f"{self!r} is released more often than it was acquired")
        lease, renewal = self._leases.pop(0)
        held_leases.remove_lease(lease)
        if context := get_task_context():  # The next holder must find what this task wrote.
            share_staged_writes()
            if _omit_applied_writes not in context.finalizers:
                context.finalizers.append(_omit_applied_writes)
        get_session().store.loop.call_soon_threadsafe(lease.is_released.set)
        renewal.result()
        return True

    def get_value(self) -> int:
        """Return the number of leases that are taken."""
        return sum(entry.result != INLINE_TAG for entry in get_session().store.lookup([self._make_key()])[0])

    def _make_key(self) -> Key:
        session = get_session()
        session.resume()
        return make_key(
            EntryKind.TASK,
            hash_parts(
                b"semaphore", os.fsencode(session.file_view.get_view().directory), str(self.name).encode()
            ),
        )

    async def _take_lease(self, client: StoreClient, key: Key, deadline: float) -> _Lease | None:
        interval, first_seen_times = MIN_POLL_INTERVAL, dict[Entry, float]()
        while True:
            if len(entries := (await client.lookup([key]))[0]) < self.max_leases:
                await client.publish(
                    [(key, Entry(b"%d" % index, INLINE_TAG)) for index in range(self.max_leases)]
                )
                continue
            now = time.monotonic()
            first_seen_times = {entry: first_seen_times.get(entry, now) for entry in entries}
            for entry, first_seen_time in first_seen_times.items():
                if entry.result == INLINE_TAG or now - first_seen_time > LEASE_TIMEOUT:
                    lease = _Lease(client, key, entry, asyncio.Event())
                    if await lease.swap_holder(os.urandom(16)):
                        return lease
            if now >= deadline:
                return None
            await asyncio.sleep(min(interval, deadline - now))
            interval = min(2 * interval, MAX_POLL_INTERVAL)

    def __enter__(self) -> Self:
        self.acquire()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release()

    def __reduce__(self) -> tuple[Any, ...]:
        return Semaphore, (self.max_leases, self.name)

    def __repr__(self) -> str:
        return f"<{type(self).__name__}: {self.name}>"


class Lock(Semaphore):
    def __init__(self, name: object = None, *hints: Any, **keyword_hints: Any) -> None:
        super().__init__(1, name)

    def acquire(self, blocking: bool = True, timeout: float | str | None = None) -> bool:  # type: ignore[override]
        if not blocking and timeout is not None:
            raise ValueError(f"timeout={timeout!r} needs blocking=True")
        return super().acquire(timeout if blocking else 0)

    def locked(self) -> bool:
        return bool(self.get_value())

    def __reduce__(self) -> tuple[Any, ...]:
        return Lock, (self.name,)


def _omit_applied_writes() -> None:
    """Keep the client from publishing a task's files again, which would undo the changes of later holders."""

    def is_applied(write: Write) -> bool:
        if write.kind is EffectKind.DELETE:
            return not os.path.lexists(write.path)
        return write.source == os.path.realpath(write.path)

    if (log := start_tracer().log) and log.volatile_reasons:
        log.writes = [write for write in log.writes if not is_applied(write)]

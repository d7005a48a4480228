"""Exchanges: requests that must follow each other, which one store node makes for a client.

A distant client then waits for one round trip instead of one for each step. An exchange is no transaction:
its requests are those that the client would make, and others may intervene (journal/exchanges.md).
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from typing import Any

import msgspec

from recell.cluster.change_logs import LogPosition
from recell.cluster.concurrency import run_concurrently
from recell.cluster.content_client import MAX_KEPT_BLOB_COUNT, MAX_KEPT_BLOB_SIZE
from recell.cluster.store_client import StoreClient
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.content import Content, get_roots, get_size
from recell.formats.digest import Digest
from recell.formats.entry import LINK, SELECTOR, SHARED_NAMESPACE, Entry, EntryKind, Key, make_proof_key
from recell.formats.errors import ClusterUnavailableError, SessionExpiredError
from recell.rpc.method import Method

# In seconds. A node then gives an exchange up, and the client makes its requests itself.
EXCHANGE_TIMEOUT = 3.0
# The uncompressed bytes of the blobs that an exchange or a commit carries, and that a search returns.
MAX_CARRIED_SIZE = 2**20
MAX_RETURNED_SIZE = 2 * 2**20

# The entries of some keys, as one request returned them.
Listing = dict[Key, list[Entry]]


class Step(msgspec.Struct, omit_defaults=True):
    """Concurrent requests. The step holds if all `links` are saved leaves, and the index is as `expected`."""

    blobs: list[Blob] = []
    links: list[Digest] = []
    publications: list[tuple[Key, Entry]] = []
    expected: Listing = {}


class Search(msgspec.Struct, omit_defaults=True):
    """A lookup of `keys`, with what restoring the cells that it finds will ask for, except `known_blobs`."""

    keys: list[Key]
    namespace: str = SHARED_NAMESPACE  # Of the proofs.
    known_blobs: list[Digest] = []
    needs_position: bool = False


class Findings(msgspec.Struct, omit_defaults=True):
    """If the first of `listings` has `cells`, a second one, `proofs` and `position` were read after it."""

    listings: list[Listing]
    blobs: list[Blob] = []
    cells: list[Entry] = []
    proofs: Listing = {}
    has_position: bool = False
    position: LogPosition | None = None


class Exchange(msgspec.Struct, omit_defaults=True):
    """Each step begins once the earlier ones have held. The `search` accompanies the last one."""

    steps: list[Step] = []
    search: Search | None = None


class Outcome(msgspec.Struct, omit_defaults=True):
    """The first `held_count` steps held, and the next one was made too. `leaves` are among their links."""

    held_count: int = 0
    leaves: list[Digest] = []
    findings: Findings | None = None


# Takes a GC epoch.
RUN_EXCHANGE = Method("store.run_exchange", tuple[int, Exchange], Outcome)


@contextlib.asynccontextmanager
async def limit_duration() -> AsyncIterator[None]:
    """Raise ClusterUnavailableError if a node's requests for a client take over EXCHANGE_TIMEOUT."""
    try:
        async with asyncio.timeout(EXCHANGE_TIMEOUT):
            yield
    except TimeoutError:
        raise ClusterUnavailableError(f"other store nodes gave no answer in {EXCHANGE_TIMEOUT:g} s") from None


async def send_exchange(client: StoreClient, exchange: Exchange) -> Outcome:
    """Have a store node run `exchange`. After a failure, `client` repeats it, so steps may run twice."""
    with contextlib.suppress(ClusterUnavailableError, SessionExpiredError):
        return await client.call_once(RUN_EXCHANGE, (client.gc_epoch, exchange), 2 * EXCHANGE_TIMEOUT)
    return await run_exchange(client, exchange, None)


async def run_exchange(
    client: StoreClient,
    exchange: Exchange,
    gc_epoch: int | None,
    before_step: Callable[[], object] = lambda: None,
) -> Outcome:
    """`gc_epoch` replaces that of `client`."""
    outcome, steps = Outcome(), exchange.steps
    for step in steps[:-1]:
        before_step()
        if not await _run_step(client, step, gc_epoch, outcome.leaves):
            return outcome
        outcome.held_count += 1
    before_step()
    requests: list[Coroutine[Any, Any, Any]] = [
        _run_step(client, step, gc_epoch, outcome.leaves) for step in steps[-1:]
    ]
    requests += [_run_search(client, search, gc_epoch) for search in filter(None, [exchange.search])]
    responses = await run_concurrently(requests)
    if not steps or responses[0]:
        outcome.held_count, outcome.findings = len(steps), responses[-1] if exchange.search else None
    return outcome


async def fetch_small_blobs(client: StoreClient, contents: Iterable[Content]) -> list[Blob]:
    """Return the smallest available blobs of `contents`, within the limits of what a client keeps."""
    small_contents = [
        item for item in dict.fromkeys(contents) if get_roots([item]) and get_size(item) <= MAX_KEPT_BLOB_SIZE
    ]
    small_contents = sorted(small_contents, key=get_size)[:MAX_KEPT_BLOB_COUNT]
    batch = next(split_by_size(small_contents, get_size, MAX_RETURNED_SIZE), [])
    blobs = await client.get_blobs(get_roots(batch))
    return list(filter(None, blobs))


async def _run_step(client: StoreClient, step: Step, gc_epoch: int | None, leaves: list[Digest]) -> bool:
    """Return whether `step` holds, and add its saved links without children to `leaves`."""
    published_keys = [key for key, _ in step.publications]
    keys = [key for key in step.expected if key not in published_keys]
    responses: list[Any] = await run_concurrently(
        [
            client.put_blobs(step.blobs, gc_epoch),
            client.get_children(step.links, gc_epoch),
            client.publish(step.publications, gc_epoch),
            client.lookup(keys, gc_epoch=gc_epoch),
        ]
    )
    _, children, published_lists, entry_lists = responses
    leaves += (digest for digest, item in zip(step.links, children, strict=True) if item == b"")
    listing = dict(zip(published_keys + keys, published_lists + entry_lists, strict=True))
    return all(item == b"" for item in children) and all(
        listing[key] == entries for key, entries in step.expected.items()
    )


async def _run_search(client: StoreClient, search: Search, gc_epoch: int | None) -> Findings:
    first = dict(zip(search.keys, await client.lookup(search.keys, gc_epoch=gc_epoch), strict=True))
    newest = (entries[-1] for key, entries in first.items() if entries and key[0] == EntryKind.CELL)
    cells = list(dict.fromkeys(entry for entry in newest if not entry.flags & (SELECTOR | LINK)))
    findings = Findings([first], cells=cells, has_position=bool(cells) or search.needs_position)
    known_blobs = set(search.known_blobs)
    contents = [entry.result for key in first if key[0] == EntryKind.CELL_READS for entry in first[key]]
    contents += [item for cell in cells for item in (cell.result, cell.observations, cell.effects)]

    async def fetch_blobs() -> None:
        unknown_contents = (item for item in contents if known_blobs.isdisjoint(get_roots([item])))
        findings.blobs = await fetch_small_blobs(client, unknown_contents)

    async def fetch_position() -> None:
        findings.position = await client.fetch_log_position(gc_epoch)

    async def list_again() -> None:
        entry_lists = await client.lookup(search.keys, gc_epoch=gc_epoch)
        findings.listings.append(dict(zip(search.keys, entry_lists, strict=True)))

    async def fetch_proofs() -> None:
        keys = [make_proof_key(cell, search.namespace) for cell in cells]
        entry_lists = await client.lookup(keys, is_provisional=True, gc_epoch=gc_epoch)
        findings.proofs = dict(zip(keys, entry_lists, strict=True))

    requests = [fetch_blobs, *[fetch_position] * findings.has_position]
    await run_concurrently(
        request() for request in [*requests, *([list_again, fetch_proofs] if cells else [])]
    )
    return findings

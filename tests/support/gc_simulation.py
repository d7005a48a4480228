"""Users that write, reuse and commit notebook-shaped data on a simulated cluster with GC."""

import itertools
import random

from msgspec.msgpack import encode

from recell.cluster.catalog_cache import CatalogCache
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_service import CatalogService
from recell.cluster.catalog_tables import SESSIONS
from recell.cluster.content_client import ContentClient
from recell.cluster.gc import messages
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.services import create_maintenance_services
from recell.cluster.limits import LIMITS_KEY, LimitsRecord
from recell.formats.checkpoint import Checkpoint, IndexedEntry, encode_checkpoint
from recell.formats.content import NO_CONTENT, Content, Payload, get_roots, pack_links
from recell.formats.digest import hash_parts, split_digests
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.history import Archival, make_selector, make_variant_key
from recell.formats.merkle import build_tree
from recell.formats.records import decode_record, encode_record
from recell.formats.task_tree import TaskTable
from recell.rpc.credential import Identity
from tests.support.simulation.cluster import SimulatedCluster, SimulatedNode
from tests.support.simulation.loop import get_time

RESULT_SIZE = 3000

_run_numbers = itertools.count()


class DataLost(AssertionError):
    """The store lacks something that GC had to keep."""


def create_gc_cluster(seed: int = 0, has_default_limits: bool = False, **options) -> SimulatedCluster:
    """Unless it `has_default_limits`, the cluster has no minimum retention."""

    def create_services(node: SimulatedNode) -> list[object]:
        node.storage.engine.get_time = read_wall_clock
        catalog = CatalogService(node.coordinator, node.store.client, read_wall_clock)
        cache = CatalogCache(node.coordinator, "cluster/instance")
        return [catalog, *create_maintenance_services(node.store, cache)]

    def read_wall_clock() -> float:
        return 1e9 + cluster.clock_offset + get_time()

    cluster = SimulatedCluster(seed, add_services=create_services, **options)
    cluster.clock_offset = 0.0
    if not has_default_limits:
        cluster.coordinator_state.apply_transaction(
            {}, {LIMITS_KEY: encode(LimitsRecord(0.0, version=1))}, []
        )
    return cluster


def compute_fingerprint(value: object) -> bytes:
    return hash_parts(repr(value).encode())


class SimulatedUser:
    """A task is an integer, whose result is a blob with one child. A cell is a tuple of tasks."""

    def __init__(self, cluster: SimulatedCluster, store) -> None:
        self.cluster = cluster
        self.store = store
        self.catalog = CatalogClient(store)
        self.contents = ContentClient(store)

    @classmethod
    async def connect(cls, cluster: SimulatedCluster, name: str = "admin") -> "SimulatedUser":
        identity = Identity(name, "admin" if name == "admin" else "user")
        return cls(cluster, await cluster.connect_client(identity=identity))

    async def put(self, payload: Payload) -> Content:
        tree = build_tree(payload)
        if await self.store.confirm_blobs(get_roots([tree.content])):
            await self.contents.put_trees([tree])
        return tree.content

    async def put_result(self, task: int) -> Content:
        child = await self.put(Payload([random.Random(task).randbytes(RESULT_SIZE)]))
        return await self.put(Payload([b"parent"], pack_links([child])))

    async def lookup(self, kind: EntryKind, work: object) -> Entry | None:
        (entries,) = await self.store.lookup([make_key(kind, compute_fingerprint(work))])
        return entries[0] if entries else None

    async def publish(self, kind: EntryKind, work: object, entry: Entry) -> Entry:
        return (await self.store.publish([(make_key(kind, compute_fingerprint(work)), entry)]))[0][0]

    async def run_task(self, task: int) -> Entry:
        saved = await self.lookup(EntryKind.TASK, task)
        return saved or await self.publish(EntryKind.TASK, task, Entry(b"", await self.put_result(task)))

    async def archive_variants(self, key: bytes, *variants: bytes) -> None:
        selector = make_selector(compute_fingerprint("inputs"), NO_CONTENT, is_complete=True)
        link_keys = {variant: make_variant_key(key, variant) for variant in variants}
        await self.store.archive([Archival(key, [selector], link_keys)])

    async def run_cell(self, tasks: tuple[int, ...]) -> IndexedEntry:
        """The cell's record links only its last result, so the others depend on the task tree."""
        entry = await self.lookup(EntryKind.CELL, tasks)
        if entry is None:
            results = [(await self.run_task(task)).result for task in tasks]
            table = TaskTable("task", list(map(compute_fingerprint, tasks)), [b""] * len(tasks), results)
            record = await self.put(encode_record(tasks, results[-1:]))
            entry = Entry(b"", record, tasks=await self.put(encode_record([table])))
            entry = await self.publish(EntryKind.CELL, tasks, entry)
        return IndexedEntry(EntryKind.CELL, compute_fingerprint(tasks), entry)

    async def put_checkpoint(self, *cells: IndexedEntry) -> Content:
        return await self.put(encode_checkpoint(Checkpoint([cell.entry for cell in cells], list(cells))))

    async def commit(self, name: str, checkpoint: Content, **options) -> None:
        await self.catalog.commit(name, checkpoint, f"run-{next(_run_numbers)}", **options)

    async def run_notebook(self, name: str, *cells: tuple[int, ...]) -> Content:
        await self.catalog.open_session()
        try:
            checkpoint = await self.put_checkpoint(*[await self.run_cell(cell) for cell in cells])
            await self.commit(name, checkpoint)
        finally:
            await self.catalog.close_session()
        return checkpoint

    def expire_session(self) -> None:
        key = SESSIONS.make_key(self.catalog.session.session_id)
        self.cluster.coordinator_state.apply_transaction({}, {key: None}, ())

    async def collect_garbage(self, keep_unused: float = 0.0, is_dry_run: bool = False) -> messages.GcReport:
        return await call_collector(self.store, messages.COLLECT, messages.GcRequest(keep_unused, is_dry_run))

    async def run_routine_cycle(self, keep_unused: float = messages.DEFAULT_KEEP_UNUSED) -> messages.GcReport:
        request = messages.GcRequest(keep_unused, mode=messages.GcMode.ROUTINE)
        return await call_collector(self.store, messages.COLLECT, request)

    async def find_problems(self) -> list[str]:
        report = await call_collector(self.store, messages.CHECK, None)
        return sorted(problem.kind for problem in report.problems)

    async def verify_contents(self, *contents: Content) -> None:
        """Raise DataLost unless every descendant is readable. This stamps nothing."""
        digests = get_roots(contents)
        while digests:
            blobs = await self.store.get_blobs(digests)
            if None in blobs:
                raise DataLost(f"blob {digests[blobs.index(None)].hex()} is missing")
            digests = [child for blob in blobs for child in split_digests(blob.children)]

    async def verify_checkpoint(self, content: Content, *, with_entries: bool = True) -> None:
        """Verify the checkpoint and its tasks' results. Looking up its index entries stamps them."""
        await self.verify_contents(content)
        try:
            checkpoint = decode_record((await self.contents.get([content]))[0], Checkpoint)
            trees = await self.contents.get([cell.tasks for cell in checkpoint.cells])
        except ContentMissingError as error:
            raise DataLost(error) from error
        keys = [make_key(indexed.kind, indexed.fingerprint) for indexed in checkpoint.index_entries]
        for frames in trees:
            (table,) = decode_record(frames, list[TaskTable])
            await self.verify_contents(*table.results)
            keys += [make_key(EntryKind.TASK, fingerprint) for fingerprint in table.fingerprints]
        if with_entries and not all(await self.store.lookup(keys)):
            raise DataLost("an index entry is missing")

"""The worker's store, as its task processes and its threads use it."""

import asyncio
import contextlib
import weakref
from collections import Counter, deque
from collections.abc import Callable

import msgspec

from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.reachability import find_missing_contents
from recell.cluster.store_client import StoreClient
from recell.execution.child import channel
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.protocol import MIN_CACHED_SIZE
from recell.execution.worker.block_files import BlockFiles
from recell.execution.worker.disk_cache import CacheFile, DiskCache, Extent
from recell.execution.worker.input_cache import Input, InputCache, describe_input
from recell.execution.worker.peer_blobs import PeerBlobs
from recell.execution.worker.transient_values import TransientValues
from recell.execution.worker.uploads import Uploader
from recell.formats.content import Content, get_size
from recell.formats.digest import Digest
from recell.formats.errors import ContentMissingError, RecellError
from recell.rpc.background import BackgroundTasks
from recell.tracing.files.digests import FileDigests

# Each takes a descriptor. Keeping a few spares the tasks of a lease the download of their shared inputs.
MAX_MEMORY_FILE_COUNT = 4


class LeaseFiles(msgspec.Struct):
    """Keeps the files that the task process of a lease is about to open.

    `uploads` must finish before the entries of its tasks are published. `mapped` has the files that its
    tasks may have mapped. `prefetched` has the transient values that were fetched before a task asked.
    """

    uploads: list[asyncio.Task[None]]
    requested: dict[Content, Input] = {}
    in_memory: deque[CacheFile] = msgspec.field(default_factory=lambda: deque(maxlen=MAX_MEMORY_FILE_COUNT))
    result: CacheFile | None = None
    block: CacheFile | None = None
    transients: list[CacheFile] = []
    prefetched: dict[Digest, channel.TransientCopy] = {}
    prefetched_files: list[CacheFile] = []
    mapped: weakref.WeakSet[CacheFile] = msgspec.field(default_factory=weakref.WeakSet)

    def describe_input(self, item: Input) -> channel.LocalContent:
        if isinstance(item, CacheFile) and item.chunked_frame_count:
            self.mapped.add(item)
        return describe_input(item)


class StoreAccess(EventLoopStore):
    """Uses the running event loop. `on_cached_result` is called when new results have entered `disk`."""

    def __init__(
        self,
        client: StoreClient,
        node_id: str,
        peers: PeerBlobs,
        transients: TransientValues,
        disk: DiskCache,
        counters: Counter[str],
        on_cached_result: Callable[[], None],
    ) -> None:
        super().__init__(client, asyncio.get_running_loop())
        self.inputs = InputCache(
            self.contents, self.create_content_client(peers), peers.select_popular, disk, counters
        )
        self.digests = FileDigests(self, ClusterFileWorkers(self, node_id))
        self.uploader = Uploader(client)
        self._disk = disk
        self._transients = transients
        self._blocks = BlockFiles(disk)
        self._on_cached_result = on_cached_result
        self._background = BackgroundTasks()

    def cache_results(self, records: list[channel.TaskRecord]) -> None:
        """Start to cache the large results that `records` carry."""

        async def add_results() -> None:
            await self.inputs.add_results(blobs)
            self._on_cached_result()

        if blobs := {
            item.result: item.blobs[0]
            for item in records
            if item.blobs and get_size(item.result) >= MIN_CACHED_SIZE
        }:
            self._background.start_task(add_results())

    async def serve_request(self, request: channel.StoreRequest, files: LeaseFiles) -> channel.StoreResponse:
        try:
            return channel.StoreResponse(msgspec.msgpack.encode(await self._execute_request(request, files)))
        except ContentMissingError as error:
            return channel.StoreResponse(b"", str(error), error.digests)
        except (OSError, RecellError) as error:
            return channel.StoreResponse(b"", str(error))

    async def prefetch_transients(self, digests: list[Digest], files: LeaseFiles) -> int:
        """Return the size of the values that were found. A task asks again for any other."""
        with contextlib.suppress(OSError, RecellError):
            copies, files.prefetched_files = await self._transients.get_values(digests)
            files.prefetched = {digest: copy for digest, copy in zip(digests, copies, strict=True) if copy}
        return sum(copy.size for copy in files.prefetched.values())

    async def _upload_result(self, request: channel.UploadResultFile, files: LeaseFiles) -> bool:
        file, files.result = files.result, None
        if file is None:
            return False
        file.chunked_frame_count = request.frame_count
        for index, digest in enumerate(request.chunk_digests):
            file.extents[index] = Extent(digest, b"", request.chunk_sizes[index])
        try:
            files.uploads.append(await self.uploader.start_file_upload(file, request.blobs))
        except OSError:
            return False
        self._disk.add_file(request.content, file)
        self._on_cached_result()
        return True

    async def _execute_request(self, request: channel.StoreRequest, files: LeaseFiles) -> object:
        match request:
            case channel.UploadBlobs(blobs, wait_until_durable):
                files.result = None
                files.uploads.append(await self.uploader.start_upload(blobs))
                if wait_until_durable:
                    await asyncio.gather(*files.uploads)
            case channel.CreateResultFile(size):
                files.result = await self._disk.create_file(size) if self.uploader.trusts_files else None
                return files.result.path if files.result else ""
            case channel.UploadResultFile():
                return await self._upload_result(request, files)
            case channel.CreateBlockFile(digest, size):
                files.block = await self._blocks.create_file(digest, size)
                return files.block.path if files.block else ""
            case channel.TakeBlockFile(digest):
                files.block = self._blocks.take_file(digest)
                return files.block.path if files.block else ""
            case channel.CreateTransientFile(size):
                files.block = await self._transients.create_file(size)
                return files.block.path if files.block else ""
            case channel.AddTransients(values):
                file, files.block = files.block, None
                return await self._transients.add_values(None if values[0].content else file, values)
            case channel.GetTransients(digests):
                files.transients = []
                absent = [digest for digest in digests if digest not in files.prefetched]
                copies, files.transients = await self._transients.get_values(absent)
                return list(map((files.prefetched | dict(zip(absent, copies, strict=True))).get, digests))
            case channel.ReleaseTransients(uses):
                files.transients = []
                await self._transients.release_uses(uses)
            case channel.GetContents(contents):
                files.requested = await self.inputs.get_contents(contents)
                return [files.describe_input(files.requested[content]) for content in contents]
            case channel.GetInMemory(content):
                files.in_memory.append(await self.inputs.get_in_memory(content))
                return files.describe_input(files.in_memory[-1])
            case channel.PutFile(path):
                return await self.contents.put_file(path)
            case channel.GetFile(content, path):
                await self.contents.get_file(content, path)
            case channel.FindMissing(contents):
                return await find_missing_contents(self.client, contents)
            case channel.LookupEntries(keys):
                return await self.client.lookup(keys)
            case channel.PublishEntries(pairs):
                return await self.client.publish(pairs)
        return None

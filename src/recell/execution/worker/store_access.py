"""The worker's store, as its task processes and its threads use it."""

import asyncio
import functools

import msgspec

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.content_client import BlobStore, ContentClient
from recell.cluster.imports import get_attached_blobs
from recell.cluster.reachability import find_missing_contents
from recell.cluster.store_client import StoreClient
from recell.execution.child import channel
from recell.execution.worker.input_cache import InputCache
from recell.execution.worker.uploads import Uploader
from recell.formats.errors import ContentMissingError, RecellError


class StoreAccess(BlockingStore):
    """A BlockingStore on the running event loop, instead of on an I/O thread of its own."""

    def __init__(self, client: StoreClient, peers: BlobStore, scratch_directory: str) -> None:
        self.loop = asyncio.get_running_loop()  # type: ignore[assignment]
        self.client = client
        self.contents = ContentClient(client)
        shared_contents = ContentClient(peers)
        for contents in (self.contents, shared_contents):
            contents.fallbacks.append(functools.partial(get_attached_blobs, client))
        self.inputs = InputCache(self.contents, shared_contents, scratch_directory)
        self.uploader = Uploader(client)

    async def serve_request(
        self, request: channel.StoreRequest, uploads: list[asyncio.Task[None]]
    ) -> channel.StoreResponse:
        """Answer a task process. The uploads that must precede its task's entry are added to `uploads`."""
        try:
            return channel.StoreResponse(
                msgspec.msgpack.encode(await self._execute_request(request, uploads))
            )
        except ContentMissingError as error:
            return channel.StoreResponse(b"", str(error), error.digests)
        except (OSError, RecellError) as error:
            return channel.StoreResponse(b"", str(error))

    async def _execute_request(
        self, request: channel.StoreRequest, uploads: list[asyncio.Task[None]]
    ) -> object:
        match request:
            case channel.UploadBlobs(blobs, wait_until_durable):
                uploads.append(await self.uploader.start_upload(blobs))
                if wait_until_durable:
                    await asyncio.gather(*uploads)
            case channel.GetContents(contents):
                found = await self.inputs.get_contents(contents)
                return [found[content] for content in contents]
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

"""The worker's store, as its task processes and its threads use it."""

import asyncio

import msgspec

from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.content_client import BlobStore
from recell.cluster.reachability import find_missing_contents
from recell.cluster.store_client import StoreClient
from recell.execution.child import channel
from recell.execution.worker.input_cache import InputCache
from recell.execution.worker.uploads import Uploader
from recell.formats.errors import ContentMissingError, RecellError


class StoreAccess(EventLoopStore):
    """Uses the running event loop."""

    def __init__(self, client: StoreClient, peers: BlobStore, scratch_directory: str) -> None:
        super().__init__(client, asyncio.get_running_loop())
        self.inputs = InputCache(self.contents, self.create_content_client(peers), scratch_directory)
        self.uploader = Uploader(peers)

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

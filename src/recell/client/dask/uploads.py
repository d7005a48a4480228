"""Lets tasks send large Zarr chunks to S3, while only the client can change an object.

The client creates a multipart upload for each chunk, a task uploads its only part through a presigned URL,
and the client completes it after all tasks have finished. A superseded attempt therefore changes nothing,
and workers need no credentials. See journal/dask-kernel-writes.md.
"""

import asyncio
import contextlib
import functools
import math
from dataclasses import dataclass
from typing import Any

from recell.client.dask.graph.array_files import locate_s3_array
from recell.client.dask.graph.nodes import Graph, list_read_constants
from recell.client.dask.local.write_pool import MAX_PENDING_COUNT
from recell.client.dask.writes import (
    Write,
    WriteCompletion,
    add_writer_nodes,
    get_chunk_shape,
    list_chunk_names,
)
from recell.client.failures import ResultDivergedError

# Each chunk costs the client two requests instead of one. This is the smallest size measured to gain.
MIN_CHUNK_SIZE = 10**6
MAX_CHUNK_SIZE = 2**31  # S3 limits a part to 5 GiB.
URL_LIFETIME = 24 * 3600
_PART_PARAMETERS = ("uploadId=", "partNumber=", "X-Amz-Date=", "X-Amz-Signature=")


@dataclass(eq=False)
class _Upload:
    """The upload of the object at `path`. `upload_id` is empty unless it is open."""

    file_system: Any
    path: str
    upload_id: str = ""
    url: str = ""

    async def send_request(self, method: str, **parameters: Any) -> Any:
        bucket, key, _ = self.file_system.split_path(self.path)
        parameters |= {"UploadId": self.upload_id} if self.upload_id else {}
        return await self.file_system._call_s3(method, Bucket=bucket, Key=key, **parameters)

    async def create_upload(self) -> None:
        self.upload_id = (await self.send_request("create_multipart_upload"))["UploadId"]
        client = await self.file_system.get_s3(self.file_system.split_path(self.path)[0])
        client.meta.events.register("choose-signer.s3.UploadPart", _choose_signer, unique_id=__name__)
        self.url = await self.file_system._url(
            self.path, URL_LIFETIME, "upload_part", UploadId=self.upload_id, PartNumber=1
        )

    async def complete_upload(self, part: str | bytes) -> None:
        """`part` is the ETag of the uploaded part, or else its bytes."""
        if isinstance(part, bytes):
            part = (await self.send_request("upload_part", PartNumber=1, Body=part))["ETag"]
        try:
            parts = {"Parts": [{"PartNumber": 1, "ETag": part}]}
            await self.send_request("complete_multipart_upload", MultipartUpload=parts)
        except OSError as error:
            if getattr(error.__cause__, "response", {}).get("Error", {}).get("Code") != "InvalidPart":
                raise
            raise ResultDivergedError(f"another attempt replaced the part of s3://{self.path}") from error
        self.upload_id = ""
        self.file_system.invalidate_cache(self.path)

    async def abort_upload(self) -> None:
        if self.upload_id:
            with contextlib.suppress(Exception):  # An open upload changes no object.
                await self.send_request("abort_multipart_upload")
            self.upload_id = ""


def _choose_signer(signature_version: Any, **details: Any) -> str | None:
    """botocore presigns with Signature Version 2 in older regions, which newer buckets reject."""
    return "s3v4-query" if signature_version in ("s3-query", "v4-query", "s3v4-query") else None


@dataclass(eq=False)
class _UploadCompletion(WriteCompletion):
    """`uploads` is by chunk name."""

    uploads: dict[str, _Upload]

    def __call__(self, parts: list[str | bytes | None]) -> None:
        from zarr.core.sync import sync

        for (name, upload), part in zip(self.uploads.items(), parts, strict=True):
            if part is None:
                sync(upload.abort_upload())
                sync((self.target.store_path / name).delete())
            else:
                sync(upload.complete_upload(part))


class ChunkUploads:
    """The multipart uploads of one submission."""

    def __init__(self) -> None:
        self._uploads: list[_Upload] = []

    def distribute_uploads(self, graph: Graph, writes: list[Write]) -> None:
        """Give each of `writes` that replaces large whole chunks on S3 a node that uploads them in a task."""
        completions = {
            write.node: _UploadCompletion(
                write.target,
                write.index,
                {name: _Upload(write.target.store.fs, f"{path}/{name}") for name in names},
            )
            for write, path in _list_large_s3_writes(graph, writes)
            if (names := list_chunk_names(write.target, write.index))
        }
        self._uploads = [upload for item in completions.values() for upload in item.uploads.values()]
        if not self._uploads or not self._send_requests(_Upload.create_upload):
            self.abort_uploads()
            return
        # A preload server does not fork if this module imports a library.
        from recell.client.dask.part_uploads import upload_chunks

        credentials: dict[str, int] = {}
        split_urls = {upload: _split_url(upload.url, credentials) for upload in self._uploads}
        # Arguments may be stored, but a task's function is not (private_frames.py).
        function = functools.partial(upload_chunks, tuple(credentials))
        calls = {}
        for node, completion in completions.items():
            urls = {name: split_urls[upload] for name, upload in completion.uploads.items()}
            array = completion.target._async_array
            config = getattr(array, "config", None) or array._config  # Before Zarr 3.1.6
            calls[node] = (function, array.metadata, config, completion.index, urls)
        add_writer_nodes(graph, calls, completions)

    def abort_uploads(self) -> None:
        """Abort the uploads that are still open, whose parts S3 would keep."""
        if any(upload.upload_id for upload in self._uploads):
            self._send_requests(_Upload.abort_upload)

    def _send_requests(self, send_request: Any) -> bool:
        """Await `send_request` for each upload, until one raises an OSError. Return whether none did."""
        from zarr.core.sync import sync

        remaining, errors = list(reversed(self._uploads)), list[OSError]()

        async def send_remaining() -> None:
            try:
                while remaining and not errors:
                    await send_request(remaining.pop())
            except OSError as error:
                errors.append(error)

        async def send_concurrently() -> None:
            await asyncio.gather(*[send_remaining() for _ in range(MAX_PENDING_COUNT)])

        try:
            sync(send_concurrently())
        finally:
            remaining.clear()  # An interrupt does not cancel the coroutines.
        return not errors


def _list_large_s3_writes(graph: Graph, writes: list[Write]) -> list[tuple[Write, str]]:
    """Return each with its array's path.

    A graph may be submitted again after some `writes`, so all must be to S3 arrays that it does not read.
    """
    targets = {id(write.target): write.target for write in writes}
    paths = {key: locate_s3_array(target) for key, target in targets.items()}
    if not paths or not all(paths.values()):
        return []
    if not set(paths.values()).isdisjoint(map(locate_s3_array, list_read_constants(graph.nodes))):
        return []
    large_keys = {
        key
        for key, target in targets.items()
        if (shape := get_chunk_shape(target))
        and MIN_CHUNK_SIZE <= math.prod(shape) * target.dtype.itemsize <= MAX_CHUNK_SIZE
        and not target.read_only
    }
    return [(write, paths[id(write.target)]) for write in writes if id(write.target) in large_keys]


def _split_url(url: str, credentials: dict[str, int]) -> tuple[str, int]:
    """Return `url` with only _PART_PARAMETERS, and the index of the rest of its query in `credentials`."""
    address, _, query = url.partition("?")
    parameters = query.split("&")
    public = "&".join(item for item in parameters if item.startswith(_PART_PARAMETERS))
    private = "&".join(item for item in parameters if not item.startswith(_PART_PARAMETERS))
    return f"{address}?{public}", credentials.setdefault(private, len(credentials))

"""The step with which a task uploads Zarr chunks as parts of the client's multipart uploads (uploads.py)."""

import base64
import hashlib
import http.client
import time
import urllib.error
import urllib.request
from typing import Any

from recell.tracing.scope import ignore_reads, suspend_tracing

SOCKET_TIMEOUT = 20
# After a connection fails, this process returns the chunks for that host to the client for this many seconds.
RETRY_INTERVAL = 300

_retry_times: dict[str, float] = {}


def upload_chunks(
    credentials: tuple[str, ...],
    metadata: Any,
    config: Any,
    index: tuple[slice, ...],
    urls: dict[str, tuple[str, int]],
    block: Any,
) -> list[str | bytes | None]:
    """Encode `block` for an array with `metadata` and `config`, and upload its chunks.

    `urls` has by chunk name a presigned URL, and the index in `credentials` of the rest of its query. Return
    for each the ETag of the part, or its bytes if the upload failed, or None if Zarr omits the chunk.
    """
    import zarr
    from zarr.storage import MemoryStore, StorePath

    buffers: dict[str, Any] = {}
    with ignore_reads():
        zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(buffers)), config))[index] = block
    with suspend_tracing():  # A part changes no object until the client completes its upload.
        return [
            _upload_part(f"{url}&{credentials[credential_index]}", buffers.pop(name).to_bytes())
            if name in buffers
            else None
            for name, (url, credential_index) in urls.items()
        ]


def _upload_part(url: str, data: bytes) -> str | bytes:
    checksum = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
    headers = {"Content-MD5": checksum, "Content-Type": "application/octet-stream"}
    request = urllib.request.Request(url, data, headers, method="PUT")
    if time.monotonic() < _retry_times.get(request.host, 0):
        return data
    try:
        with urllib.request.urlopen(request, timeout=SOCKET_TIMEOUT) as response:
            return str(response.headers.get("ETag", "")) or data
    except urllib.error.HTTPError as error:
        error.close()
    except (OSError, http.client.HTTPException):
        _retry_times[request.host] = time.monotonic() + RETRY_INTERVAL
    return data

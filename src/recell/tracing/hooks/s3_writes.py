"""Records the uploads and deletions of a cell through s3fs as its outputs.

Any other request that changes a bucket is network access, which makes the work volatile. So is every write of
a task, because nothing stops the requests of an attempt that has been superseded.
"""

import contextlib
import contextvars
import functools
import glob
import os
from collections.abc import Callable, Iterator
from typing import Any

from recell.formats.volatility import VolatileKind
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.observations.s3_outputs import S3Outputs
from recell.tracing.observations.urls import ABSENT_VERSION, account_network
from recell.tracing.scope import is_recording, mark_volatile, state

_UPLOAD_METHODS = ("put_object", "complete_multipart_upload")
_WRITE_METHODS = (
    *_UPLOAD_METHODS,
    "create_multipart_upload",
    "upload_part",
    "abort_multipart_upload",
    "delete_object",
    "delete_objects",
)
# Any other parameter is a condition, or sets a property of the object that its ETag does not cover.
_PLAIN_PARAMETERS = frozenset(
    {"Bucket", "Key", "Body", "UploadId", "PartNumber", "MultipartUpload", "Delete", "RequestPayer"}
)

_mark_volatile = functools.partial(mark_volatile, kind=VolatileKind.EXTERNAL_ACCESS)

# True while the caller of `rm` disregards whether the prefix exists.
is_removal_optional = contextvars.ContextVar("is_removal_optional", default=False)


def install_s3_write_hooks(record_version: Callable[[Any, str], object]) -> None:
    """`record_version(file_system, path)` makes the present version of `path` an input."""
    wrap_function("s3fs.core", "S3FileSystem._call_s3", _send_request)
    wrap_function("s3fs.core", "S3FileSystem._rm", functools.partial(_remove_objects, record_version))


def get_s3_outputs() -> S3Outputs | None:
    """Return the outputs of the cell that is being observed. A forked process could not add to them."""
    outputs = state.s3_outputs
    return outputs if outputs is not None and outputs.process_id == os.getpid() and is_recording() else None


async def _send_request(
    original: Function, file_system: Any, method: str, /, *args: Any, **kwargs: Any
) -> Any:
    outputs = get_s3_outputs()
    if outputs is None or method not in _WRITE_METHODS:
        return await original(file_system, method, *args, **kwargs)
    parameters = functools.reduce(lambda merged, item: merged | item, [*args, kwargs], dict[str, Any]())
    names = {name for name, value in (file_system.s3_additional_kwargs | parameters).items() if value}
    upload_id = parameters.get("UploadId")
    if names - _PLAIN_PARAMETERS:
        _mark_volatile(f"wrote to S3 with the parameter {min(names - _PLAIN_PARAMETERS)}")
    if upload_id and upload_id not in outputs.pending_requests:
        _mark_volatile("continued an upload to S3 that earlier work began")
    with _account_write(outputs):
        response = await original(file_system, method, *args, **kwargs)
        if method == "create_multipart_upload":
            outputs.pending_requests.add(response["UploadId"])
        elif method == "abort_multipart_upload":
            outputs.pending_requests.discard(upload_id)
        elif method != "upload_part":
            etag = response.get("ETag", "") if method in _UPLOAD_METHODS else ABSENT_VERSION
            for item in parameters["Delete"]["Objects"] if "Delete" in parameters else [parameters]:
                outputs.add_object(file_system.storage_options, f"{parameters['Bucket']}/{item['Key']}", etag)
            outputs.pending_requests.discard(upload_id)
    return response


async def _remove_objects(
    record_version: Callable[[Any, str], object],
    original: Function,
    file_system: Any,
    /,
    path: Any,
    recursive: bool = False,
    **kwargs: Any,
) -> Any:
    """A recursive removal has the same result whatever its listing finds, so that is no input."""
    import asyncio

    outputs = get_s3_outputs()
    prefix = file_system._strip_protocol(path) if isinstance(path, str) else ""
    if outputs is None or not recursive or "/" not in prefix or glob.has_magic(prefix):
        return await original(file_system, path, recursive, **kwargs)
    if not is_removal_optional.get():
        await asyncio.to_thread(record_version, file_system, path)
    with _account_write(outputs, FileNotFoundError):
        try:
            return await original(file_system, path, recursive, **kwargs)
        finally:
            outputs.add_cleared_prefix(file_system.storage_options, prefix)


@contextlib.contextmanager
def _account_write(outputs: S3Outputs, *expected_errors: type[Exception]) -> Iterator[None]:
    """Exempt the requests of a write from volatility, unless it fails: the cell may catch that."""
    outputs.pending_requests.add(request := object())
    try:
        with account_network():
            yield
    except BaseException as error:
        if not isinstance(error, expected_errors):
            _mark_volatile(f"met a {type(error).__name__} in a write to S3")
        raise
    finally:
        outputs.pending_requests.discard(request)

"""Accounts for network reads that have a version (fsspec over HTTP and S3) or are declared immutable.

Every other connection is seen by the tracer and makes the work volatile.
"""

import contextlib
import contextvars
import functools
import inspect
import json
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from http import HTTPStatus
from types import ModuleType
from typing import Any
from urllib.parse import urlsplit

from recell.formats.context_variables import use_value
from recell.formats.volatility import VolatileKind
from recell.libraries.import_hooks import call_after_import
from recell.tracing.hooks.callers import is_user_call
from recell.tracing.hooks.patching import Function, call_untraced, wrap_function
from recell.tracing.hooks.s3_writes import get_s3_outputs, install_s3_write_hooks
from recell.tracing.observations.urls import (
    ABSENT_STATUSES,
    ABSENT_VERSION,
    DELIMITED_EXTENT,
    VersionUnavailableError,
    account_network,
    describe_url,
    fetch_version,
    is_network_accounted,
    is_version_check,
    make_details_extent,
    make_url_subject,
    may_have_credential,
)
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording, mark_volatile, state

_FILE_SYSTEMS = (("fsspec.implementations.http", "HTTPFileSystem"), ("s3fs.core", "S3FileSystem"))
_FILE_CLASSES = (
    ("fsspec.implementations.http", "HTTPFile"),
    ("fsspec.implementations.http", "HTTPStreamFile"),
    ("s3fs.core", "S3File"),
)
_PLAIN_HEADERS = frozenset({"host", "accept", "accept-encoding", "user-agent", "range"})
_DEFINITE_ERRORS = (
    *ABSENT_STATUSES,
    HTTPStatus.METHOD_NOT_ALLOWED,
    HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
)
_FAILED_STATUSES = (
    *ABSENT_STATUSES,
    HTTPStatus.UNAUTHORIZED,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.PROXY_AUTHENTICATION_REQUIRED,
    HTTPStatus.UNAVAILABLE_FOR_LEGAL_REASONS,
)
_READ_METHODS = ("_cat_file", "_get_file", "_info", "_exists", "_isfile", "_isdir")
_LISTING_METHODS = ("_ls", "_find")
# The positional parameters of the methods that can return the times, ETags and other details of S3 objects.
_DETAIL_METHODS = {
    "_info": ("path", "bucket", "key", "refresh", "version_id"),
    "_ls": ("path", "detail", "refresh", "versions"),
    "_find": ("path", "maxdepth", "withdirs", "detail", "prefix"),
}
_EXTENT_PARAMETERS = ("maxdepth", "withdirs", "prefix", "detail", "versions", "version_id")
_INFO_EXTENT = make_details_extent("info", {})

# A weak proxy of the HTTPFileSystem whose read is in progress. A pooled connection keeps a copy of the
# context, so with a strong reference fsspec's idle thread would hold the notebook's variables.
_http_file_system = contextvars.ContextVar[Any]("http_file_system", default=None)
# True in a blocking call of fsspec, such as `glob` or `size`, that returns no details of objects.
_discards_details = contextvars.ContextVar("discards_details", default=False)


def install_network_hooks() -> None:
    wrap_function("socket", "getaddrinfo", call_untraced)
    wrap_function("socket", "socket.connect", _connect_socket)
    wrap_function("socket", "socket.sendto", _send_datagram)
    wrap_function("urllib.request", "OpenerDirector.open", _open_urllib_request)
    wrap_function("requests.sessions", "Session.send", _send_requests_request)
    wrap_function("aiohttp.client", "ClientSession._request", _send_aiohttp_request)
    install_s3_write_hooks(_record_version)
    wrap_function("fsspec.asyn", "sync", _run_blocking_call)
    for name in ("get_file_info", "get_file_info_selector"):
        wrap_function("pyarrow.fs", f"FSSpecHandler.{name}", _get_arrow_file_info)
    wrap_function("s3fs.core", "S3FileSystem._call_s3", _check_s3_reply)
    call_after_import("s3fs.core", _observe_file_details)
    for module_name, class_name in _FILE_SYSTEMS:
        wrap_function(module_name, f"{class_name}._open", _open_object)
        for name in _READ_METHODS + _LISTING_METHODS:
            wrapper = functools.partial(_read_object, name)
            wrap_function(module_name, f"{class_name}.{name}", wrapper)
        call_after_import(module_name, functools.partial(_rebind_blocking_methods, class_name))
    for module_name, class_name in _FILE_CLASSES:
        wrap_function(module_name, f"{class_name}.read", _read_open_object)


def _rebind_blocking_methods(class_name: str, module: ModuleType) -> None:
    """Redo definitions such as `exists = sync_wrapper(_exists)`, which captured the unwrapped coroutine."""
    from fsspec.asyn import sync_wrapper

    owner = getattr(module, class_name)
    for name in vars(owner).keys() & {*_READ_METHODS, *_LISTING_METHODS, "_call_s3"}:
        coroutine_function = getattr(owner, name)
        if inspect.unwrap(vars(owner).get(name[1:], object)) is inspect.unwrap(coroutine_function):
            setattr(owner, name[1:], sync_wrapper(coroutine_function))


def _send_datagram(original: Function, /, *args: Any) -> Any:
    if is_recording():
        mark_volatile("sent a datagram", VolatileKind.EXTERNAL_ACCESS)
    return original(*args)


def _connect_socket(original: Function, /, *args: Any) -> Any:
    if isinstance(args[-1], str | bytes) and os.fsencode(args[-1]).startswith(b"\0") and is_recording():
        mark_volatile("connected to an abstract Unix socket", VolatileKind.EXTERNAL_ACCESS)
    return call_untraced(original, *args) if is_network_accounted.get() else original(*args)


def _open_urllib_request(
    original: Function, opener: Any, fullurl: Any, data: Any = None, *args: Any, **kwargs: Any
) -> Any:
    url, method = (fullurl, "GET") if isinstance(fullurl, str) else (fullurl.full_url, fullurl.get_method())
    with _account_request(method if data is None else "POST", url) as report_status:
        try:
            response = original(opener, fullurl, data, *args, **kwargs)
        except sys.modules["urllib.error"].HTTPError as error:
            report_status(error.code)
            raise
        report_status(getattr(response, "status", None) or HTTPStatus.OK)
        return response


def _send_requests_request(original: Function, session: Any, request: Any, **kwargs: Any) -> Any:
    with _account_request(request.method, request.url) as report_status:
        response = original(session, request, **kwargs)
        report_status(response.status_code)
        return response


async def _send_aiohttp_request(
    original: Function, session: Any, method: str, str_or_url: Any, **kwargs: Any
) -> Any:
    import asyncio

    url, file_system, version = str(str_or_url), _http_file_system.get(), None
    if file_system is not None:  # One call, such as `find`, may request many URLs.
        version = await asyncio.to_thread(_record_version, file_system, url)
    with _account_request(method, url) as report_status:
        response = await original(session, method, str_or_url, **kwargs)
        report_status(response.status)
    if version is not None and (kwargs.get("params") or not _matches_version(response, version)):
        mark_volatile(f"got a response from {_get_host(url)} that an anonymous request does not get")
    return response


def _matches_version(response: Any, version: str) -> bool:
    """Return whether the aiohttp `response` is that of a plain request, whose check gave `version`."""
    names = {name.lower() for item in (*response.history, response) for name in item.request_info.headers}
    if response.status in ABSENT_STATUSES:
        return version == ABSENT_VERSION and names <= _PLAIN_HEADERS
    # Servers change the ETag of a body that they compress.
    etag = "" if "Content-Encoding" in response.headers else response.headers.get("ETag", "")
    return version != ABSENT_VERSION and version.startswith(etag) and names <= {*_PLAIN_HEADERS, "cookie"}


@contextlib.contextmanager
def _account_request(method: str, url: str) -> Iterator[Callable[[int], None]]:
    """Judge a request by its URL: on a pooled connection it makes no system call that is traced.

    The caller reports the status of the response. Without one, the request has failed.
    """
    is_own_request = not is_network_accounted.get() or _http_file_system.get() is not None
    is_checked = is_own_request and is_recording() and not url.startswith(("file:", "data:"))
    is_immutable_read = method.upper() in ("GET", "HEAD") and _is_immutable(url)
    if is_checked and not (is_network_accounted.get() or is_immutable_read):
        mark_volatile(f"used the network ({_get_host(url)})", VolatileKind.EXTERNAL_ACCESS)
        is_checked = False
    is_read = is_own_request and is_recording() and method.upper() == "GET"  # A server may route only GET.
    statuses: list[int] = []
    try:
        with account_network():
            yield statuses.append
    finally:
        if is_read and (not statuses or statuses[0] in _FAILED_STATUSES):
            add_note(NoteKind.FAILED_URL, url)
        if is_checked and not (statuses and _is_definite(statuses[0])):
            mark_volatile(
                f"got {f'status {statuses[0]}' if statuses else 'no response'} from {_get_host(url)}"
            )


def _is_definite(status: int) -> bool:
    """Return whether `status` describes the resource, and not the present state of its server or client."""
    return status < HTTPStatus.BAD_REQUEST or status in _DEFINITE_ERRORS


def _get_host(url: str) -> str:
    return urlsplit(url).netloc.rpartition("@")[2]


@contextlib.contextmanager
def _account_read(file_system: Any) -> Iterator[None]:
    """Exempt the requests of a read whose version is recorded, unless it fails: the work may catch that."""
    proxy = None if _is_s3(file_system) else weakref.proxy(file_system)
    try:
        with account_network(), use_value(_http_file_system, proxy):
            yield
    except (FileNotFoundError, IsADirectoryError, NotADirectoryError):
        raise
    except BaseException as error:
        if is_recording() and not is_version_check.get():
            mark_volatile(f"met a {type(error).__name__} in a read through {type(file_system).__name__}")
        raise


def _is_s3(file_system: Any) -> bool:
    return "s3" in file_system.protocol


async def _read_object(
    method_name: str, original: Function, file_system: Any, /, *args: Any, **kwargs: Any
) -> Any:
    import asyncio

    if not is_network_accounted.get():
        path = args[0] if args else next(kwargs[name] for name in ("path", "url", "rpath") if name in kwargs)
        arguments = dict(zip(_DETAIL_METHODS.get(method_name, ()), args, strict=False)) | kwargs
        for extent in _list_extents(method_name, arguments) if _is_s3(file_system) else [""]:
            await asyncio.to_thread(_record_version, file_system, path, extent)
    with _account_read(file_system):
        return await original(file_system, *args, **kwargs)


def _list_extents(method_name: str, arguments: dict[str, Any]) -> list[str]:
    """Return the extents that cover the result of a call of S3FileSystem. That of an object is ""."""
    arguments = {name: arguments[name] for name in _EXTENT_PARAMETERS if arguments.get(name)}
    if _discards_details.get():
        arguments.pop("detail", None)
    elif method_name == "_info":
        return ["", make_details_extent("info", arguments)]
    if method_name not in _LISTING_METHODS:
        return [""]
    if arguments.keys() & {"detail", "versions"}:
        return [make_details_extent(method_name[1:], arguments)]
    return [DELIMITED_EXTENT if method_name == "_ls" else json.dumps(arguments)]


def _run_blocking_call(original: Function, loop: Any, func: Any, *args: Any, **kwargs: Any) -> Any:
    """The coroutine `func` runs on another thread, in a copy of this context."""
    discards_details = _discards_details.get() or (
        getattr(func, "__module__", None) in ("fsspec.asyn", "s3fs.core")
        and func.__name__ not in (*_DETAIL_METHODS, "_checksum")
        and not kwargs.get("detail")
    )
    with use_value(_discards_details, discards_details):
        return original(loop, func, *args, **kwargs)


def _get_arrow_file_info(original: Function, *args: Any, **kwargs: Any) -> Any:
    """pyarrow keeps only the type, the size and the field "mtime", which s3fs lacks."""
    with use_value(_discards_details, True):
        return original(*args, **kwargs)


def _observe_file_details(module: ModuleType) -> None:
    """fsspec itself takes only the size and the ETag from the `details` of an open file."""
    original = module.S3File.details

    def get_details(file: Any) -> Any:
        if is_recording() and not is_network_accounted.get() and is_user_call(["fsspec.spec"]):
            _record_version(file.fs, file.path, _INFO_EXTENT)
            file._details = None  # Earlier work may have fetched them.
        return original.fget(file)

    module.S3File.details = original.getter(get_details)


async def _check_s3_reply(
    original: Function, file_system: Any, method: str, /, *args: Any, **kwargs: Any
) -> Any:
    """The checks before and after the work miss an object that had other content only in between."""
    response = await original(file_system, method, *args, **kwargs)
    if method in ("get_object", "head_object") and not (kwargs.get("VersionId") or is_version_check.get()):
        url = f"s3://{kwargs.get('Bucket')}/{kwargs.get('Key')}"
        version = state.url_versions.get((NoteKind.URL, make_url_subject(url, file_system.storage_options)))
        if version not in (None, "directory", response.get("ETag")):
            mark_volatile(f"read {url}, which then changed", VolatileKind.EXTERNAL_ACCESS)
    return response


def _open_object(
    original: Function, file_system: Any, path: str, mode: str = "rb", *args: Any, **kwargs: Any
) -> Any:
    if mode != "rb" or is_network_accounted.get():
        return original(file_system, path, mode, *args, **kwargs)
    version = _record_version(file_system, path)
    with _account_read(file_system):
        file = original(file_system, path, mode, *args, **kwargs)
    file._recell_version = version
    return file


def _read_open_object(original: Function, file: Any, *args: Any, **kwargs: Any) -> Any:
    if not is_network_accounted.get():
        version = _record_version(file.fs, file.path)
        if getattr(file, "_recell_version", version) != version:
            mark_volatile(
                f"read {describe_url(file.path)} through a handle that was opened before the object changed",
                VolatileKind.EXTERNAL_ACCESS,
            )
    with _account_read(file.fs):
        return original(file, *args, **kwargs)


def _record_version(file_system: Any, path: str, listing_extent: str = "") -> str | None:
    """Make the present version of `path` an input, once per observation, and return it if there is one."""
    is_s3 = _is_s3(file_system)
    url = "s3://" + file_system._strip_protocol(path) if is_s3 else str(path)
    if _is_immutable(url):
        return None
    if not is_s3 and (may_have_credential(url) or file_system.kwargs.keys() & {"params", "headers", "auth"}):
        mark_volatile(
            f"read from {urlsplit(url).hostname} with credentials, headers or parameters",
            VolatileKind.EXTERNAL_ACCESS,
        )
        return None
    if is_s3 and (outputs := get_s3_outputs()):
        version = outputs.find_version(
            file_system.storage_options, url.removeprefix("s3://"), listing_extent not in ("", _INFO_EXTENT)
        )
        if version is not None:
            file_system.dircache.clear()  # Another instance may have made the writes.
            return version
    kind = NoteKind.URL_LISTING if listing_extent else NoteKind.URL
    subject = make_url_subject(url, file_system.storage_options, listing_extent)
    versions = state.url_versions
    if (kind, subject) not in versions:
        try:
            versions[kind, subject] = version = fetch_version(subject, bool(listing_extent))
            add_note(kind, subject, version)
        except VersionUnavailableError as error:
            versions[kind, subject] = None
            if is_s3:  # The check has the read's credentials, so the read fails too.
                add_note(NoteKind.FAILED_URL, subject)
            mark_volatile(str(error), VolatileKind.EXTERNAL_ACCESS)
    # A cached listing may be older than the version, and each instance has its own cache.
    if (instance_key := (kind, f"{subject}\n{id(file_system)}")) not in versions:
        file_system.dircache.clear()
        versions[instance_key] = None
    return versions[kind, subject]


def _is_immutable(url: str) -> bool:
    return state.view is not None and url.startswith(tuple(state.view.immutable_url_prefixes))

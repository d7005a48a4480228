"""Versions of remote objects.

The subject of an S3 URL has up to three lines: the URL, its non-secret options and, for a listing, its
extent. The extent is "ls", or the arguments of `find`. A listing is checked by repeating it with the same
extent. The subject of an output is a listing with one of the WRITTEN extents, which compares ETags.
An extent that starts with DETAILS_PREFIX has a method and its arguments, and compares the whole reply.
"""

import contextlib
import contextvars
import functools
import json
import os
import re
import threading
from collections.abc import Iterable, Mapping
from typing import Any

from recell.formats.context_variables import use_value
from recell.formats.digest import hash_parts
from recell.formats.errors import RecellError
from recell.libraries.configuration_files import PUBLIC_STORAGE_OPTIONS
from recell.tracing.environment.variables import copy_environ
from recell.tracing.scope import suspend_tracing

ABSENT_VERSION = ""
ABSENT_STATUSES = (404, 410)
EMPTY_LISTING_VERSION = hash_parts(b"[]").hex()
CREDENTIAL = re.compile(r"//[^/]*@|[?&][^=&]*(token|key|sig|secret|passw|auth|credential)", re.IGNORECASE)
DELIMITED_EXTENT = "ls"
DETAILS_PREFIX = "details "
WRITTEN_OBJECT_EXTENT = "written object"
WRITTEN_PREFIX_EXTENT = "written prefix"
HTTP_PREFIXES = ("http://", "https://")
MIN_CREDENTIAL_LENGTH = 8
REQUEST_TIMEOUT = 30.0

# True while network access is covered by a URL observation or a declaration of immutability.
is_network_accounted = contextvars.ContextVar("is_network_accounted", default=False)
# True in the requests of `fetch_version`, also on other threads.
is_version_check = contextvars.ContextVar("is_version_check", default=False)

# The complete options, credentials included, that this process has seen for each set of public ones.
_private_options: dict[str, Mapping[str, Any]] = {}


class VersionUnavailableError(RecellError):
    """A server cannot be reached, or reports no version of an object."""


class UnverifiableResponseError(VersionUnavailableError):
    """A server answers with a temporary error or without a strong ETag, so the object is not absent."""


def account_network() -> contextlib.AbstractContextManager[None]:
    """Exempt the connections of the calling context, and of coroutines that it starts, from volatility."""
    return use_value(is_network_accounted, True)


def make_url_subject(url: str, options: Mapping[str, Any], extent: str = "") -> str:
    """Return the subject of `url` accessed with the fsspec storage `options`."""
    if not url.startswith("s3://"):
        return url
    public_options = _select_public_options(options)
    if client_options := _select_public_options(options.get("client_kwargs") or {}):
        public_options["client_kwargs"] = client_options
    encoded_options = json.dumps(public_options, sort_keys=True)
    _private_options[encoded_options] = options
    return "\n".join(filter(None, [url, encoded_options, extent]))


def may_have_credential(url: str) -> bool:
    """Return whether `url` names a credential, or has the value of an environment variable in its query."""
    from urllib.parse import parse_qsl, urlsplit

    values = {value for _, value in parse_qsl(urlsplit(url).query) if len(value) >= MIN_CREDENTIAL_LENGTH}
    return bool(CREDENTIAL.search(url) or (values and values.intersection(copy_environ().values())))


def get_url(subject: str) -> str:
    return subject.partition("\n")[0]


def is_output_subject(subject: str) -> bool:
    return subject.endswith((f"\n{WRITTEN_OBJECT_EXTENT}", f"\n{WRITTEN_PREFIX_EXTENT}"))


def make_details_extent(method_name: str, arguments: Mapping[str, Any]) -> str:
    """Return the extent that covers every field in the reply of the fsspec method `method_name`."""
    return DETAILS_PREFIX + json.dumps([method_name, arguments], sort_keys=True)


def hash_etags(etags: Mapping[str, str]) -> str:
    """Return the version of outputs by path. It is never that of an absent input, which an import assumes."""
    return hash_parts(b"outputs", json.dumps(sorted(etags.items())).encode()).hex()


def describe_url(subject: str) -> str:
    """Return the URL of `subject` for a text that is saved. The path of an HTTP URL may hold a token."""
    match = re.match(r"(https?://)(?:[^/]*@)?([^/?#\n]*)", subject)
    return f"{match[1]}{match[2]}/..." if match else get_url(subject)


def fetch_version(subject: str, is_listing: bool) -> str:
    """Return the present version of an object, or of the names and sizes below a prefix.

    Raises VersionUnavailableError if there is none to compare.
    """
    url, _, encoded_options = subject.partition("\n")
    with account_network(), use_value(is_version_check, True), suspend_tracing():
        try:
            if url.startswith("s3://"):
                return _fetch_s3_version(url, encoded_options, is_listing)
            return _fetch_http_version(url)
        except FileNotFoundError:
            return ABSENT_VERSION
        except Exception as error:
            error_type = (
                type(error) if isinstance(error, VersionUnavailableError) else VersionUnavailableError
            )
            raise error_type(f"read {describe_url(url)}, which has no version to check ({error})") from error


def find_mutable_urls(texts: Iterable[str], url_prefixes: Iterable[str]) -> list[str]:
    """Return the URLs in `texts` that none of `url_prefixes` covers."""
    prefixes = tuple(url_prefixes)
    urls = (url for text in texts for url in re.findall(r"https?://[^\s'\"]+", text))
    return [url for url in urls if not f"{url}/".startswith(prefixes)]


def is_immutable_peer(address: str, port: int, url_prefixes: Iterable[str]) -> bool:
    """Return whether one of `url_prefixes` declares the whole server at `address` and `port` immutable."""
    import socket
    from urllib.parse import urlsplit

    for prefix in url_prefixes:
        with contextlib.suppress(OSError, ValueError):
            parts = urlsplit(prefix)
            declared_port = parts.port or {"http": 80, "https": 443}.get(parts.scheme)
            if parts.path in ("", "/") and port == declared_port:
                peers = socket.getaddrinfo(parts.hostname, port)
                if any(peer[4][0] == address for peer in peers):
                    return True
    return False


def _select_public_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: options[name] for name in PUBLIC_STORAGE_OPTIONS if options.get(name)}


def _require_strong_etag(etag: str) -> str:
    if not etag.strip('" ') or etag.startswith("W/"):
        raise UnverifiableResponseError("the server sends no strong ETag")
    return etag


def _fetch_http_version(url: str, method: str = "HEAD") -> str:
    """Return the ETag and, after a redirect, the final URL: an ETag identifies a version of one resource."""
    import urllib.error
    import urllib.request

    if not url.startswith(HTTP_PREFIXES):
        raise ValueError("unsupported URL scheme")
    try:
        request = urllib.request.Request(url, method=method)
        with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT) as response:
            etag: str = response.headers.get("ETag", "")
            final_url = response.url
    except urllib.error.HTTPError as error:
        error.close()
        if method == "HEAD" and error.code in (*ABSENT_STATUSES, 405, 501):  # A server may route only GET.
            return _fetch_http_version(url, "GET")
        if error.code in ABSENT_STATUSES:
            return ABSENT_VERSION
        if error.code in (408, 429) or error.code >= 500:
            raise UnverifiableResponseError(str(error)) from error
        raise
    _require_strong_etag(etag)
    if final_url == request.full_url:
        return etag
    # The query of a signed URL is secret, and differs in each redirect.
    resource = final_url.partition("?")[0] if CREDENTIAL.search(final_url) else final_url
    return f"{etag} {hash_parts(resource.encode()).hex()}"


@functools.cache
def _start_event_loop(process_id: int) -> object:
    """Return an event loop whose threads belong to the engine.

    The reads on fsspec's loop occupy its executor while they wait for their versions. That loop also must not
    start before the tracer, which could not observe it.
    """
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    loop = asyncio.new_event_loop()
    loop.set_default_executor(ThreadPoolExecutor(thread_name_prefix="recell-url-versions"))
    threading.Thread(target=loop.run_forever, name="recell-url-versions", daemon=True).start()
    return loop


def _fetch_s3_version(url: str, encoded_options: str, is_listing: bool) -> str:
    import fsspec

    encoded_options, _, extent = encoded_options.partition("\n")
    options = _private_options.get(encoded_options) or json.loads(encoded_options)
    overrides = {"asynchronous": False, "loop": _start_event_loop(os.getpid()), "use_listings_cache": False}
    file_system = fsspec.filesystem("s3", **{**options, **overrides})
    if extent in (WRITTEN_OBJECT_EXTENT, WRITTEN_PREFIX_EXTENT):
        entries: Iterable[Any] = []
        with contextlib.suppress(FileNotFoundError):
            is_prefix = extent == WRITTEN_PREFIX_EXTENT
            entries = file_system.find(url, detail=True).values() if is_prefix else [file_system.info(url)]
        files = (item for item in entries if item["type"] == "file")
        return hash_etags({item["name"]: _require_strong_etag(item["ETag"]) for item in files})
    if extent.startswith(DETAILS_PREFIX):
        method_name, arguments = json.loads(extent.removeprefix(DETAILS_PREFIX))
        method = {"info": file_system.info, "ls": file_system.ls, "find": file_system.find}[method_name]
        reply = method(url, **arguments) or []  # An empty one has EMPTY_LISTING_VERSION.
        return hash_parts(json.dumps(reply, sort_keys=True, default=str).encode()).hex()
    if is_listing:
        if extent == DELIMITED_EXTENT:
            entries = file_system.ls(url, detail=True)
        else:
            entries = file_system.find(url, detail=True, **json.loads(extent or "{}")).values()
        sizes = sorted((item["name"] + "/" * (item["type"] == "directory"), item["size"]) for item in entries)
        return hash_parts(json.dumps(sizes).encode()).hex()
    details = file_system.info(url)
    return "directory" if details["type"] == "directory" else _require_strong_etag(details["ETag"])

"""What clients and workers need from an import: its assumed inputs, and what is not yet ingested."""

import weakref

import msgspec

from recell.cluster.catalog_client import CatalogClient, CatalogTransport
from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.formats.assumptions import FileLayout
from recell.formats.blob import Blob
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import InvalidInputError
from recell.formats.trace import FileEffect, Observation
from recell.rpc.method import Method, Response


class AttachedRequest(msgspec.Struct, array_like=True):
    """While a bundle is unreadable, only a client that `uses_import` gets errors instead of misses."""

    digests: list[Digest]
    uses_import: bool


# Both search the attached bundles. The first answers for a prefix of the digests, to bound its size.
GET_ATTACHED_BLOBS = Method("bundle.get_attached_blobs", AttachedRequest, list[Blob | None])
FIND_ATTACHED_BLOBS = Method("bundle.find_attached_blobs", AttachedRequest, list[bool])
# Takes a namespace, and returns once the index has the task entries of its import.
INDEX_IMPORT = Method("bundle.index_import", str, None)
# Takes the URL and digest of a bundle.
IS_BUNDLE_READABLE = Method("bundle.is_readable", tuple[str, str], bool)

_indexed_namespaces: weakref.WeakKeyDictionary[StoreClient, set[str]] = weakref.WeakKeyDictionary()


class ImportDetails(msgspec.Struct, omit_defaults=True):
    """`ImportRecord.details`.

    `assumed_inputs` count as unchanged where they are absent. `input_files` are those that the bundle
    includes; the record does not link to their contents, which never enter the store.
    `site_inputs` are the software and environment variables that the work used at the author's site.
    Bundles of releases before 0.3.0 have no `layout`.
    """

    assumed_inputs: list[Observation] = []
    input_files: list[FileEffect] = []
    site_inputs: list[Observation] = []
    layout: FileLayout | None = None


async def load_import_details(
    catalog: CatalogClient, contents: ContentClient, namespace: str
) -> ImportDetails:
    """Raises InvalidInputError if the import is absent: its absent inputs would read as missing files."""
    if not namespace:
        return ImportDetails()
    catalog.transport.uses_import = True
    for record in await catalog.list_imports():
        if record.namespace == namespace:
            if not record.details:
                return ImportDetails()
            return (await contents.load_records([record.details], ImportDetails))[0]
    raise InvalidInputError(
        f"This notebook continues the bundle {namespace}, which this cluster has not imported or no longer "
        'has. Import it under its earlier name, or delete the key "recell" from the notebook\'s metadata to '
        "use only the files here"
    )


def get_driver_name(namespace: str) -> Digest:
    """Return the name whose primary completes the attached import of `namespace`."""
    return hash_parts(namespace.encode())


async def call_driver(client: StoreClient, method: Method[str, Response], namespace: str) -> Response:
    async def send_request(address: str, namespaces: list[str]) -> list[Response]:
        return [await client.connections.call(address, method, namespace, timeout=None)]

    return (await client.route_items([get_driver_name(namespace)], [namespace], send_request))[0]


async def wait_for_task_entries(client: StoreClient, namespace: str) -> None:
    """Await this before looking up tasks in `namespace`: an attached import publishes them after its commit.

    Raises the cause if the bundle's entries are unreadable or unsafe.
    """
    if namespace and namespace not in _indexed_namespaces.setdefault(client, set()):
        client.uses_import = True
        await call_driver(client, INDEX_IMPORT, namespace)
        _indexed_namespaces[client].add(namespace)


async def get_attached_blobs(store: CatalogTransport, digests: list[Digest]) -> list[Blob | None]:
    """A fallback for ContentClient, which reads through a store node from the attached bundles."""
    blobs: list[Blob | None] = []
    while len(blobs) < len(digests):
        blobs += await store.call_any(
            GET_ATTACHED_BLOBS, AttachedRequest(digests[len(blobs) :], store.uses_import)
        )
    return blobs


async def exclude_attached(store: CatalogTransport, digests: list[Digest]) -> list[Digest]:
    """Return those of the missing `digests` that no attached bundle holds either."""
    is_found = (
        await store.call_any(FIND_ATTACHED_BLOBS, AttachedRequest(digests, store.uses_import))
        if digests
        else []
    )
    return [digest for digest, is_attached in zip(digests, is_found, strict=True) if not is_attached]

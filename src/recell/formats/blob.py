"""Blobs: the Merkle nodes that store nodes hold, verify and replicate."""

import msgspec
from blake3 import blake3

from recell.formats.compression import Codec, compress_data, decompress_data
from recell.formats.digest import DIGEST_SIZE, Buffer, Digest
from recell.formats.errors import CorruptDataError

# Bounds a blob's uncompressed body plus its child list.
MAX_BLOB_SIZE = 8 * 1024 * 1024


class Node(msgspec.Struct, gc=False):
    """A blob in memory. `children` is the concatenated digests of the blobs that it keeps alive."""

    digest: Digest
    children: bytes
    body: Buffer


class Blob(msgspec.Struct, array_like=True, gc=False):
    """A blob on the wire or on disk. `size` is the length of the uncompressed body.

    `data` is a memoryview so that decoding a message does not copy it.
    """

    digest: Digest
    children: bytes
    codec: Codec
    size: int
    data: memoryview


def hash_node(children: bytes, body: Buffer) -> Digest:
    # The body comes first: after a prefix, BLAKE3 cannot hash its first chunks in parallel SIMD lanes.
    suffix = children + len(children).to_bytes(4, "little") if children else b"\0\0\0\0"
    return blake3(body).update(suffix).digest()


def create_node(body: Buffer, children: bytes = b"") -> Node:
    return Node(hash_node(children, body), children, body)


def encode_blob(node: Node) -> Blob:
    codec, data = compress_data(node.body)
    return Blob(node.digest, node.children, codec, len(node.body), memoryview(data))


def decode_blob(blob: Blob, *, checks_digest: bool = True) -> Node:
    """Decompress and verify `blob`. Raises CorruptDataError unless it matches `blob.digest`.

    Without `checks_digest`, the caller must hash the body before anything uses it.
    """
    if not 0 <= blob.size <= MAX_BLOB_SIZE - len(blob.children) or len(blob.children) % DIGEST_SIZE:
        raise CorruptDataError(
            f"Blob {blob.digest.hex()} has an invalid header: size={blob.size}, "
            f"child list of {len(blob.children)} bytes, limit {MAX_BLOB_SIZE} bytes"
        )
    body = decompress_data(blob.codec, blob.data, blob.size) if blob.codec else blob.data
    if len(body) != blob.size or (checks_digest and hash_node(blob.children, body) != blob.digest):
        raise CorruptDataError(f"Blob {blob.digest.hex()} does not match its digest")
    return Node(blob.digest, blob.children, body)

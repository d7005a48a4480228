"""Random blobs for storage tests."""

import random

from recell.formats.blob import Blob, create_node, encode_blob


def create_random_blob(rng: random.Random, size: int = 1000, children: bytes = b"") -> Blob:
    return encode_blob(create_node(rng.randbytes(size), children))

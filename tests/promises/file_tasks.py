"""The tasks that read and write files. Each user's directory gets a copy, beside `tasks.py`.

A dataset is an uncompressed Zarr array with one chunk file per row. Every element of a row is that file's
version, so the same files serve plain tasks and Dask, and any result shows which versions it came from.
"""

import contextlib
import hashlib
import os
import struct
import time

import tasks

import recell

# Sizes that the client downloads in a batch, takes from a worker's handoff directory, and streams.
OUTPUT_SIZES = (100, 20_000, 300_000, 4_500_000)
BLOCK_COUNT = 8
# With BLOCK_COUNT blocks, that is enough files for the client to have workers check them.
FILES_PER_BLOCK = 30
ROW_LENGTH = 16
# With this many copies of each number, workers cache a block, and reductions group such blocks in tiles.
COPY_COUNT = 512


def hash_bytes(data):
    return hashlib.sha256(data).hexdigest()[:12]


def encode_row(version):
    return struct.pack("<q", version) * ROW_LENGTH


def get_chunk_path(dataset, index):
    return f"{dataset}/versions/{index}.0"


@recell.task
def write_output(index, topic, variant):
    """Like many programs, this ignores a failed write."""
    value = tasks.create_value(f"output/{topic}/{variant}/{index}", size=OUTPUT_SIZES[index])
    payload = value.pop("payload")
    tasks.log_event("file", digest=hash_bytes(payload))
    with open(f"outputs/{index}.bin", "wb", buffering=0) as file, contextlib.suppress(OSError):
        file.write(payload)
    return value


def describe_outputs(values):
    payloads = (tasks.generate_payload(value["key"], value["nonce"], value["size"]) for value in values)
    return {
        "values": {value["key"]: value["nonce"] for value in values},
        "outputs": {f"{index}.bin": hash_bytes(payload) for index, payload in enumerate(payloads)},
    }


@recell.task
def write_text(path, text):
    with open(path, "w") as file:
        file.write(text)


@recell.task
def read_text(path):
    """A shared file system may fail the read of a file that another machine is replacing."""
    try:
        with open(path) as file:
            return file.read()
    except OSError as error:
        return str(error)


@recell.task(cache=False)
def rewrite_inputs(dataset, versions):
    """Stands for another program on a worker's machine. The caller lists `dataset` in RECELL_IGNORE_PATHS."""
    tasks.log_event("rewrite")
    for index, version in versions.items():
        path = get_chunk_path(dataset, index)
        target = path if version % 2 else f"{dataset}.{os.urandom(4).hex()}"
        with open(target, "r+b" if target == path else "wb") as file:
            file.write(encode_row(version))
        if target != path:
            os.replace(target, path)


def name_block(prefix, versions):
    return f"{prefix}/{hash_bytes(repr(versions).encode())}"


def sample_versions(versions, prefix):
    """Return rows of (version, nonce). It uses the clock, because random Dask calls are not shared."""
    nonce = hash_bytes(f"{time.time_ns()}/{os.getpid()}".encode())
    tasks.create_value(name_block(prefix, versions), nonce=nonce)
    return [[version, int(nonce, 16)] for version in versions]


def read_versions(block_index, dataset):
    versions = []
    for index in range(block_index * FILES_PER_BLOCK, (block_index + 1) * FILES_PER_BLOCK):
        with open(get_chunk_path(dataset, index), "rb") as file:
            versions += struct.unpack_from("<q", file.read())
    return versions


@recell.task
def sample_files(block_index, dataset, prefix):
    return sample_versions(read_versions(block_index, dataset), prefix)


def sample_block(block, prefix):
    import numpy

    return numpy.array(sample_versions(block[:, 0].tolist(), prefix), "<i8")


def read_block(indexes, dataset, prefix):
    import numpy

    return numpy.array(sample_versions(read_versions(indexes[0], dataset), prefix), "<i8")


def repeat_block(block):
    return block[..., None].repeat(COPY_COUNT, axis=2)


@recell.task
def shift_rows(rows, offset):
    """A task without effects, between the inputs and the task that writes files."""
    return [[item + offset for item in row] for row in rows]


def encode_rows(rows):
    return b"".join(struct.pack("<2q", *row) for row in rows)


@recell.task
def write_shifted_blocks(blocks, offset):
    tasks.log_event("effect", versions=[row[0] - offset for block in blocks for row in block])
    os.makedirs("shifted", exist_ok=True)
    for index, block in enumerate(blocks):
        with open(f"shifted/{index}.0", "wb") as file:
            file.write(encode_rows(block))


def describe_tiles(rows, total, prefix, modulus):
    """`total` is the sum, over all blocks, of the copies of `rows` modulo `modulus`."""
    expected = COPY_COUNT * sum(item % modulus for row in rows for item in row)
    return describe_rows(rows, prefix) | {"inconsistent_keys": [] if total == expected else [prefix]}


def describe_rows(rows, prefix, offset=None):
    """`outputs` describes the chunks of an array that holds `rows` plus `offset`."""
    blocks = [rows[start : start + FILES_PER_BLOCK] for start in range(0, len(rows), FILES_PER_BLOCK)]
    description = {
        "versions": [row[0] for row in rows],
        "values": {name_block(prefix, [row[0] for row in block]): f"{block[0][1]:012x}" for block in blocks},
    }
    if offset is not None:
        description["outputs"] = {
            f"{index}.0": hash_bytes(encode_rows([item + offset for item in row] for row in block))
            for index, block in enumerate(blocks)
        }
    return description

"""The user functions before and after a Dask rechunk. Each user's directory gets a copy, beside `tasks.py`.

Every element of a block has the block's nonce in its high bits and its own position in the low ones, so the
function after the rechunk verifies every byte of the transient slices.
"""

import hashlib
import os
import time

import numpy
import tasks

# With fewer bands, each would load the whole blocks, and no value would be transient.
BLOCK_COUNT, BAND_COUNT, ROW_COUNT, COLUMN_COUNT = 4, 16, 512, 1024
BLOCK_SHAPE = (1, ROW_COUNT, COLUMN_COUNT)
BAND_SHAPE = (BLOCK_COUNT, ROW_COUNT // BAND_COUNT, COLUMN_COUNT)
POSITION_BITS = 20
# Long enough for faults to meet the slices that wait for their bands.
BAND_DURATION = 0.1


def draw_nonce():
    """It uses the clock, because random Dask calls are not shared."""
    return hashlib.sha256(f"{time.time_ns()}/{os.getpid()}".encode()).hexdigest()[:10]


def build_rows(nonces, first_row, row_count):
    positions = numpy.arange(row_count * COLUMN_COUNT).reshape(row_count, -1) + first_row * COLUMN_COUNT
    return numpy.stack([(nonce << POSITION_BITS) + positions for nonce in nonces])


def name_band(topic, variant, index, block_nonces):
    inputs = [{"nonce": f"{nonce:010x}"} for nonce in block_nonces]
    return tasks.compute_key(f"band/{topic}/{variant}/{index}", inputs)


def draw_block(indexes, topic):
    nonce = tasks.create_value(f"block/{topic}/{indexes[0]}", nonce=draw_nonce())["nonce"]
    return build_rows([int(nonce, 16)], 0, ROW_COUNT)


def reduce_band(band, topic, variant):
    """Return, for each block, its nonce and that of this execution."""
    block_nonces = (band[:, 0, 0] >> POSITION_BITS).tolist()
    first_row, row_count = int(band[0, 0, 0]) % 2**POSITION_BITS // COLUMN_COUNT, BAND_SHAPE[1]
    key = name_band(topic, variant, first_row // row_count, block_nonces)
    if not numpy.array_equal(band, build_rows(block_nonces, first_row, row_count)):
        tasks.log_event("corrupt-arguments", key=key, keys=[f"block/{topic}"])
    nonce = tasks.create_value(key, nonce=draw_nonce())["nonce"]
    time.sleep(BAND_DURATION)
    return numpy.array([[[block_nonce, int(nonce, 16)]] for block_nonce in block_nonces], "<i8")


def describe_bands(rows, topic, variant):
    """`rows` has a row for each block, with the output of `reduce_band` for each band."""
    block_nonces = [row[0][0] for row in rows]
    values = {f"block/{topic}/{index}": f"{nonce:010x}" for index, nonce in enumerate(block_nonces)}
    inconsistent_keys = []
    for index, band in enumerate(zip(*rows, strict=True)):
        key = name_band(topic, variant, index, [block_nonce for block_nonce, _ in band])
        values[key] = f"{band[0][1]:010x}"
        if key != name_band(topic, variant, index, block_nonces):
            inconsistent_keys.append(key)
    return {"values": values, "inconsistent_keys": inconsistent_keys}

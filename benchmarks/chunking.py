"""Compares fixed and content-defined chunks, and the codecs, on temperature-like float32 fields."""

import time

import numpy as np
from blake3 import blake3
from pyfastcdc import FastCDC

from benchmarks.harness import print_record
from recell.formats.blob import create_node, decode_blob, encode_blob
from recell.formats.merkle import CHUNK_SIZE


def generate_field(day_count: int, generator: np.random.Generator) -> np.ndarray:
    day, latitude, longitude = np.ogrid[:day_count, -1.5:1.5:180j, 0:6.28:360j]
    climate = (
        250 + 45 * np.cos(latitude) + 8 * np.sin(day / 58) * np.sin(latitude) + 3 * np.sin(3 * longitude)
    )
    return (climate + generator.normal(0, 0.5, climate.shape)).astype("f4")


def split_fixed(data: bytes) -> list[memoryview]:
    return [memoryview(data)[start : start + CHUNK_SIZE] for start in range(0, len(data), CHUNK_SIZE)]


def split_by_content(data: bytes) -> list[memoryview]:
    return [chunk.data for chunk in FastCDC(CHUNK_SIZE).cut_buf(data)]


def compare_chunkers(field: np.ndarray, new_days: np.ndarray) -> None:
    edits = {
        "append_days": np.concatenate([field, new_days]),
        "overwrite_days": np.concatenate([field[:100], new_days, field[100 + len(new_days) :]]),
        "shift_window": np.concatenate([field[len(new_days) :], new_days]),
        "subtract_baseline": field - field[:30].mean(axis=0),
        "apply_threshold": np.where(field > 290, field, np.nan),
        "select_region": field[:, 20:160, 30:300],
    }
    data = field.tobytes()
    for split in (split_fixed, split_by_content):
        start = time.process_time()
        stored = {blake3(chunk).digest() for chunk in split(data)}
        rate = len(data) / (time.process_time() - start) / 1e9
        reused = {
            name: round(
                sum(len(c) for c in split(edit.tobytes()) if blake3(c).digest() in stored) / edit.nbytes, 2
            )
            for name, edit in edits.items()
        }
        print_record(split.__name__, gb_per_s=round(rate, 2), reused_fraction=reused)


def compare_codecs(fields: dict[str, np.ndarray]) -> None:
    for name, field in fields.items():
        nodes = list(map(create_node, split_fixed(field.tobytes())))
        start = time.process_time()
        blobs = list(map(encode_blob, nodes))
        middle = time.process_time()
        for blob in blobs:
            decode_blob(blob)
        print_record(
            name,
            codec=blobs[1].codec.name,
            ratio=round(field.nbytes / sum(len(blob.data) for blob in blobs), 2),
            encode_gb_per_s=round(field.nbytes / (middle - start) / 1e9, 2),
            verify_gb_per_s=round(field.nbytes / (time.process_time() - middle) / 1e9, 2),
        )


if __name__ == "__main__":
    rng = np.random.default_rng()
    temperature = generate_field(365, rng)
    compare_chunkers(temperature, generate_field(31, rng))
    compare_codecs(
        {
            "temperature": temperature,
            "temperature_float64": temperature.astype("f8"),
            "anomaly": temperature - temperature.mean(axis=0),
            "masked": np.where(temperature > 295, temperature, np.nan),
            "exceedance_mask": temperature > 295,
            "uniform_float64": rng.random(temperature.size // 2),
        }
    )

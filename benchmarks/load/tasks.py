"""CPU-bound tasks whose results the submitter can check."""

import hashlib
import os
import time

import recell


def derive_bytes(salt: str, key: int, size: int) -> bytes:
    return hashlib.shake_128(f"{salt}/{key}".encode()).digest(size)


def consume_cpu(duration: float, start_time: float) -> None:
    """Spin on the CPU clock, so that whatever else runs on the core lengthens the task."""
    while time.thread_time() - start_time < duration:
        pass


@recell.task
def increment_key(key: int, salt: str) -> int:
    return key + 1


@recell.task
def produce_bytes(key: int, duration: float, size: int, salt: str) -> bytes:
    start_time = time.thread_time()
    data = derive_bytes(salt, key, size)
    consume_cpu(duration, start_time)
    return data


@recell.task
def time_production(key: int, duration: float, size: int, salt: str) -> tuple[bytes, float, float]:
    """Return the bytes, and the Unix times at which the task started and ended."""
    start_time, start_cpu_time = time.time(), time.thread_time()
    data = derive_bytes(salt, key, size)
    consume_cpu(duration, start_cpu_time)
    return data, start_time, time.time()


@recell.task
def choose_start_time(delay: float, salt: str) -> float:
    """A fingerprint has one result, so all users with the same `salt` receive the same time."""
    return time.time() + delay


@recell.task
def sample_bytes(key: int, data: bytes) -> tuple[int, bytes]:
    return len(data), data[:16]


@recell.task
def draw_token(key: int, duration: float, salt: str, log_directory: str) -> bytes:
    """Append one byte per execution to an untracked file, and return a different value each time."""
    start_time = time.thread_time()
    os.makedirs(log_directory, exist_ok=True)
    with open(os.path.join(log_directory, salt), "ab") as log:
        log.write(b"x")
    consume_cpu(duration, start_time)
    return os.urandom(8)

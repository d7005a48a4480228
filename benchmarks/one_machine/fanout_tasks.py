"""The tasks of T1 to T3. Each appends one byte to `log_path`, whose size is the execution count."""

import functools
import os
import random
import time

CPU_SECONDS = 0.010
RESULT_SIZE = 16 * 1024


def log_execution(log_path: str) -> None:
    descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"x")
    os.close(descriptor)


def compute_expected(workload: str, number: int) -> int | bytes:
    return number if workload == "noop" else random.Random(number).randbytes(RESULT_SIZE)


def run_task(number: int, workload: str, log_path: str) -> int | bytes:
    start = time.thread_time()
    log_execution(log_path)
    result = compute_expected(workload, number)
    while workload == "cpu" and time.thread_time() - start < CPU_SECONDS:
        pow(3, 500, 1_000_003)
    return result


@functools.cache
def create_joblib_function(cache_directory: str):
    import joblib

    return joblib.Memory(cache_directory, verbose=0).cache(run_task)


def run_joblib_task(cache_directory: str, number: int, workload: str, log_path: str) -> int | bytes:
    return create_joblib_function(cache_directory)(number, workload, log_path)

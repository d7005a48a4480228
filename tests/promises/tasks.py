"""The nondeterministic tasks of the workload. Each user's directory gets a copy, as a local module.

Every execution draws a nonce, so a second result for one fingerprint is visible. A value's payload follows
from its nonce, so any reader can verify every byte without recell's digests.
"""

import hashlib
import json
import os
import time
import zlib

import recell

SAMPLE_COUNT = 16
VARIANTS = (0, 1, 2)
MULTI_CHUNK_SIZE = 2_500_000
# A cell with a value of this size is saved while the following cells run.
BACKGROUND_SAVE_SIZE = 4_500_000
# Topics from this one on have a single map, with enough work to get leases of several seconds on 30 slots.
FIRST_LONG_TOPIC = 1_000_000
LONG_SAMPLE_COUNT = 5000
LONG_SAMPLE_DURATION = 0.1
# Topics from this one on have a single map whose tasks hold their slots, so that others need extra slots.
FIRST_SLOW_TOPIC = 2_000_000
SLOW_SAMPLE_COUNT = 64
SLOW_SAMPLE_DURATION = 5
# With this many samples of this size, `transform_sample` uses a proxy queue on 4 to 8 store nodes.
ROUTED_SAMPLE_COUNT, ROUTED_SAMPLE_SIZE = 32, 140_000
# Every task result of this topic fits in its index entry, so publishing needs no upload.
INLINE_TOPIC = 1
# Executions block while the history's path with this suffix exists.
BARRIER_SUFFIX = ".barrier"
# Has the id of the operation. It reaches tasks, and may differ between the forks of one preload server.
# With a variable of its own, every run would start a new interpreter.
OPERATION_VARIABLE = "OLDPWD"


def get_untracked_variable(name):
    """Read an environment variable without making it an input, as `os.environ[name]` would."""
    return os.environ._data[name.encode()].decode()


def get_operation_id():
    return get_untracked_variable(OPERATION_VARIABLE)


def log_event(kind, **fields):
    """Append to this machine's history, on behalf of the operation that caused this code to run."""
    event = {"kind": kind, "id": get_operation_id(), **fields}
    with open(get_untracked_variable("PROMISE_HISTORY"), "ab", buffering=0) as file:
        file.write(f"\n{json.dumps(event)}\n".encode())


def generate_payload(key, nonce, size):
    """Routed samples are compressible, so backups verify them by their seals."""
    repeat_count = 100 if size == ROUTED_SAMPLE_SIZE else 1
    return hashlib.shake_128(f"{key}={nonce}".encode()).digest(size // repeat_count) * repeat_count


def wait_at_barrier():
    while os.path.exists(get_untracked_variable("PROMISE_HISTORY") + BARRIER_SUFFIX):
        time.sleep(0.01)


def create_value(name, inputs=(), size=0, nonce=None):
    """`key` identifies the computation as a fingerprint should: by `name` and the values of `inputs`."""
    key, nonce = compute_key(name, inputs), nonce or os.urandom(5).hex()
    log_event("execution", key=key, nonce=nonce)
    if corrupt_keys := describe_contents(inputs)["corrupt_keys"]:
        log_event("corrupt-arguments", key=key, keys=corrupt_keys)
    wait_at_barrier()
    time.sleep(0.3 if zlib.crc32(name.encode()) % 32 == 0 else 0.003)
    return {"key": key, "nonce": nonce, "size": size, "payload": generate_payload(key, nonce, size)}


def compute_key(name, inputs):
    nonces = "".join(value["nonce"] for value in inputs)
    return f"{name}<{hashlib.sha256(nonces.encode()).hexdigest()[:8]}" if inputs else name


def is_routed_topic(topic):
    return topic < FIRST_LONG_TOPIC and topic % 7 == 5


def choose_sample_count(topic):
    if topic >= FIRST_LONG_TOPIC:
        return SLOW_SAMPLE_COUNT if topic >= FIRST_SLOW_TOPIC else LONG_SAMPLE_COUNT
    return ROUTED_SAMPLE_COUNT if is_routed_topic(topic) else SAMPLE_COUNT


def choose_size(topic, index):
    if index == 0 and topic % 3 == 0:
        return MULTI_CHUNK_SIZE
    return 20_000 if index % 4 == 0 and topic != INLINE_TOPIC else 0


def choose_state_size(topic):
    return BACKGROUND_SAVE_SIZE if topic % 7 == 4 else choose_size(topic + 1, 0)


@recell.task
def draw_sample(index, topic):
    if topic >= FIRST_LONG_TOPIC:
        time.sleep(SLOW_SAMPLE_DURATION if topic >= FIRST_SLOW_TOPIC else LONG_SAMPLE_DURATION)
    size = max(choose_size(topic, index), ROUTED_SAMPLE_SIZE if is_routed_topic(topic) else 0)
    return create_value(f"sample/{topic}/{index}", size=size)


@recell.task
def transform_sample(index, sample, topic, variant):
    return create_value(f"transform/{topic}/{variant}/{index}", [sample], choose_size(topic, index + 1))


@recell.task
def combine_values(values, topic, variant):
    return create_value(f"combine/{topic}/{variant}", values)


@recell.task
def submit_samples(topic):
    """Return the Refs of nested tasks, which other users call directly."""
    return draw_sample.map(range(choose_sample_count(topic)), topic=topic)


@recell.task
def submit_transforms(topic, variant):
    indexes = range(choose_sample_count(topic))
    samples = submit_samples.submit(topic).result()
    return transform_sample.map(indexes, samples, topic=topic, variant=variant)


@recell.task
def combine_topic(topic, variant):
    """Return the value of a nested task. Its samples are three levels down."""
    transformed = submit_transforms.submit(topic, variant).result()
    return combine_values.submit(transformed, topic, variant).result()


def describe_contents(values):
    return {
        "values": {value["key"]: value["nonce"] for value in values},
        "corrupt_keys": [
            value["key"]
            for value in values
            if value["payload"] != generate_payload(value["key"], value["nonce"], value["size"])
        ],
    }


def describe_values(samples, transformed, combined, *cell_values):
    """Return the nonce of each key, and the keys whose bytes or inputs are wrong."""
    values = [*samples, *transformed, combined, *cell_values]
    inputs = [*([] for _ in samples), *([sample] for sample in samples), transformed]
    if cell_values:
        inputs += [[], [cell_values[0], combined]]
    return {
        **describe_contents(values),
        "inconsistent_keys": [
            value["key"]
            for value, expected in zip(values, inputs, strict=True)
            if value["key"] != compute_key(value["key"].partition("<")[0], expected)
        ],
    }

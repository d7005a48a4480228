"""A user's script, copied beside `tasks.py`: `compute TOPIC VARIANT...` or `load REVISION`."""

import sys

import tasks

import recell


def compute_topic(topic, variants):
    indexes = range(tasks.LONG_SAMPLE_COUNT if topic >= tasks.FIRST_LONG_TOPIC else tasks.SAMPLE_COUNT)
    samples = tasks.draw_sample.map(indexes, topic=topic)
    if not variants:
        tasks.log_event("read", **tasks.describe_contents(samples.result()))
    for variant in variants:
        transformed = tasks.transform_sample.map(indexes, samples, topic=topic, variant=variant)
        combined = tasks.combine_values.submit(transformed, topic, variant)
        tasks.log_event("read", values={value["key"]: value["nonce"] for value in samples.result()})
        values = samples.result(), transformed.result(), combined.result()
        tasks.log_event("read", **tasks.describe_values(*values))


def load_revision(revision):
    variables = recell.load_checkpoint(revision)
    results = [variables[name].result() for name in ("samples", "transformed", "combined")]
    tasks.log_event("read", **tasks.describe_values(*results, variables["state"], variables["summary"]))


if __name__ == "__main__":
    try:
        if sys.argv[1] == "load":
            load_revision(sys.argv[2])
        else:
            compute_topic(int(sys.argv[2]), list(map(int, sys.argv[3:])))
    finally:
        tasks.log_event("disconnection")

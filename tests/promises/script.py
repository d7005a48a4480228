"""A user's script, beside `tasks.py`: `compute TOPIC VARIANT...`, `load REVISION`, `connect` or `rewrite`."""

import contextlib
import json
import os
import sys

import file_tasks
import tasks

import recell
from recell.formats.errors import InputChangedError


def compute_topic(topic, variants):
    indexes = range(tasks.choose_sample_count(topic))
    samples = tasks.draw_sample.map(indexes, topic=topic)
    if not variants:
        tasks.log_event("read", **tasks.describe_contents(samples.result()))
    for variant in variants:
        transformed = tasks.transform_sample.map(indexes, samples, topic=topic, variant=variant)
        combined = tasks.combine_values.submit(transformed, topic, variant)
        tasks.log_event("read", values={value["key"]: value["nonce"] for value in samples.result()})
        values = samples.result(), transformed.result(), combined.result()
        tasks.log_event("read", **tasks.describe_values(*values))


def load_file_notebook(variables):
    """A lazy variable gives its recorded values, or an error that names a changed input."""
    tasks.log_event("read", values=variables["report"].get("values", {}))
    if "sampled" in variables:
        with contextlib.suppress(InputChangedError):
            rows = variables["sampled"].compute(scheduler=recell.dask_get).tolist()
            tasks.log_event("read", **file_tasks.describe_rows(rows, variables["prefix"]))
    elif "bands" in variables:
        import shuffle_tasks

        rows = variables["bands"].compute(scheduler=recell.dask_get).tolist()
        tasks.log_event(
            "read", **shuffle_tasks.describe_bands(rows, variables["topic"], variables["variant"])
        )
    elif "blocks" in variables:
        rows = [row for block in variables["blocks"].result() for row in block]
        tasks.log_event("read", **file_tasks.describe_rows(rows, variables["prefix"]))


def load_revision(revision):
    variables = recell.load_checkpoint(revision)
    if "report" in variables:
        load_file_notebook(variables)
        return
    results = [variables[name].result() for name in ("samples", "transformed", "combined")]
    tasks.log_event("read", **tasks.describe_values(*results, variables["state"], variables["summary"]))


if __name__ == "__main__":
    try:
        if sys.argv[1] == "load":
            load_revision(sys.argv[2])
        elif sys.argv[1] == "connect":
            recell.connect(os.environ["RECELL_CLUSTER"])
            print(flush=True)
            sys.stdin.read()
        elif sys.argv[1] == "rewrite":
            file_tasks.rewrite_inputs.submit(sys.argv[2], json.loads(sys.argv[3])).result()
        else:
            compute_topic(int(sys.argv[2]), list(map(int, sys.argv[3:])))
    finally:
        tasks.log_event("disconnection")

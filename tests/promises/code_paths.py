"""Counters that show which code paths a run exercised. No rule of the checker reads them.

A `sitecustomize` module calls `install_counters` in nodes and clients. Counts go to the history at once,
because a node's own metrics are lost when it is killed.
"""

import functools
import json
import os

from recell.libraries.import_hooks import call_after_import

# For each function, how to derive counts from its result and positional arguments.
COUNTERS = {
    "execution.queue.task_queue:TaskQueue.reserve_tasks": lambda conflicts, self, peer, task_ids: {
        "proxy reservations": len(task_ids) - len(conflicts),
        "proxy conflicts": len(conflicts),
    },
    "execution.queue.task_queue:TaskQueue._add_calls": lambda _, self, batch, calls: {
        "proxied calls": len(calls) * batch.lane.is_proxied
    },
    "cluster.replication.replica_io:_verify_blob": lambda _, blob: {
        "blobs verified by seal": bool(blob.codec and getattr(blob, "record_header", None))
    },
    "client.dask.planning.tiles:group_small_results": lambda groups, *_: {"tile tasks": len(groups)},
    "client.dask.summaries.extension:_TableBuilder._describe_task": lambda _, self, task: {
        "rows copied between summaries": type(task).__name__ == "SavedTask"
    },
}


def install_counters(history_path: str) -> None:
    descriptor = os.open(history_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    for target, get_counts in COUNTERS.items():
        module_name, _, function_path = target.partition(":")
        callback = functools.partial(_wrap_function, descriptor, function_path, get_counts)
        call_after_import(f"recell.{module_name}", callback)


def _wrap_function(descriptor, function_path, get_counts, module) -> None:
    *class_names, function_name = function_path.split(".")
    owner = functools.reduce(getattr, class_names, module)
    function = getattr(owner, function_name)

    @functools.wraps(function)
    def call_and_count(*arguments, **options):
        result = function(*arguments, **options)
        for name, count in get_counts(result, *arguments).items():
            if count:
                event = {"kind": "code-path", "name": name, "count": int(count)}
                os.write(descriptor, f"\n{json.dumps(event)}\n".encode())
        return result

    setattr(owner, function_name, call_and_count)

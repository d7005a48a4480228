"""Counters that show which code paths a run exercised. No rule of the checker reads them.

A `sitecustomize` module calls `install_counters` in nodes and clients. Counts go to the history at once,
because a node's own metrics are lost when it is killed.
"""

import functools
import json
from collections import Counter

from recell.libraries.import_hooks import call_after_import


def _count_downloads(failures, values, file, digests, sources):
    """A download also fails without a fault, if an earlier run has used up the value."""
    return {
        "transient values from peers": len(digests) - len(failures),
        "transient values on unreachable workers": sum(
            sources[index][0] in values._retry_times for index in failures
        ),
    }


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
    "client.proofs:is_proof_current": lambda is_current, store, cell, *_: {
        "cells confirmed by a proof": is_current,
        "cells with tasks confirmed by a proof": is_current and bool(cell.tasks),
        "outdated proofs": not is_current,
    },
    "notebook.preloading.server:PreloadServer.serve_requests": lambda process, self: {
        f"forked {'kernels' if self._jupyter_id else 'runs'}": 1
    },
    "notebook.preloading.libraries:PreloadedLibraries.matches_steps": lambda matches, self, _: {
        "runs with preloaded libraries": matches and bool(self.module_names)
    },
    "notebook.jupyter.preloaded_libraries:KernelLibraries.matches_steps": lambda matches, self, _: {
        "kernels with preloaded libraries": matches and bool(self.module_names)
    },
    "execution.worker.transient_values:TransientValues.add_values": lambda _, self, file, values: {
        "transient values" if file else "transient values in the store": len(values)
    },
    "execution.worker.transient_values:TransientValues._download_values": _count_downloads,
    "client.lineage:Lineage._rerun_tasks": lambda _, self, batch, indices, is_transient: {
        f"producers of lost {'transient values' if is_transient else 'results'} repeated": len(indices)
    },
    "execution.queue.races:Races.start_attempt": lambda waiter, *_: {"second attempts": waiter is not None},
    "execution.queue.health:WorkerHealth.report_overtaken_stall": lambda *_: {"overtaken stalls": 1},
    "execution.worker.quarantine:Quarantine.record_fault": lambda _, self, fault, now: {
        "quarantines": self._end_time == now + self._duration
    },
    "execution.queue.dispatcher:Dispatcher.grant_extra_lease": lambda leases, *_: {
        "calls in extra slots": sum(len(lease.calls) for lease in leases)
    },
    "cluster.replication.controller:_log_member_changes": lambda _, previous, placement: Counter(
        "evictions" if node_id in placement.probations else "failovers"
        for node_id, member in placement.members.items()
        if not member.is_up and node_id in previous.members and previous.members[node_id].is_up
    ),
    "cluster.replication.differences:DifferenceFinder._fetch_logged_names": lambda names, *_: {
        "recoveries by scan" if names is None else "recoveries from write logs": 1,
        "names from write logs": len(names or ()),
    },
    "storage.run_index:RunIndex._install_run": lambda _, self, writer, replaced_runs: {
        "index merges" if replaced_runs else "index flushes": 1
    },
    "storage.run_index:RunIndex.open": lambda _, self: {"index runs opened at a start": self.run_count},
    "cluster.gc.cycles:CycleRunner._can_resume": lambda can_resume, *_: {"resumed traversals": can_resume},
    "cluster.gc.cycles:CycleRunner._finish_command": lambda progress, self, *_: {
        f"{'full' if progress.counts.get('is_full') else 'routine'} cycles": bool(self._request),
        f"entries reclaimed by {'full' if progress.counts.get('is_full') else 'routine'} cycles": (
            progress.counts.get("reclaimed_entries", 0)
        ),
    },
}


def install_counters(history_path: str) -> None:
    for target, get_counts in COUNTERS.items():
        module_name, _, function_path = target.partition(":")
        callback = functools.partial(_wrap_function, history_path, function_path, get_counts)
        call_after_import(f"recell.{module_name}", callback)


def _wrap_function(history_path, function_path, get_counts, module) -> None:
    import inspect

    *class_names, function_name = function_path.split(".")
    owner = functools.reduce(getattr, class_names, module)
    function = getattr(owner, function_name)

    def call_and_count(*arguments, **options):
        result = function(*arguments, **options)
        _append_counts(history_path, get_counts(result, *arguments))
        return result

    async def await_and_count(*arguments, **options):
        result = await function(*arguments, **options)
        _append_counts(history_path, get_counts(result, *arguments))
        return result

    wrapper = await_and_count if inspect.iscoroutinefunction(function) else call_and_count
    setattr(owner, function_name, functools.wraps(function)(wrapper))


def _append_counts(history_path, counts) -> None:
    """The file does not stay open, because a preload server with an open file refuses to fork."""
    for name, count in counts.items():
        if count:
            event = {"kind": "code-path", "name": name, "count": int(count)}
            with open(history_path, "ab", buffering=0) as file:
                file.write(f"\n{json.dumps(event)}\n".encode())

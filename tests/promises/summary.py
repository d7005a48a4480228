"""Counts that show how much a history exercised."""

import itertools
from collections import Counter
from typing import Any

from tests.promises.checker import STORE_FAULT, Checker
from tests.promises.existing_cluster import FAILOVER_FAULT
from tests.promises.history import happens_before


def summarize_history(checker: Checker) -> dict[str, Any]:
    """`late_executions` were requested before their task was saved, but started afterwards."""
    executions = checker.select_events("execution")
    outcomes: dict[str, Counter[str]] = {}
    for operation in checker.operations:
        outcome = operation.completion["kind"] if operation.completion else "interrupted"
        outcomes.setdefault(operation["action"], Counter())[outcome] += 1
    cycles = [cycle.success for cycle in checker.select_operations("gc") if cycle.success]
    code_paths: Counter[str] = Counter()
    for event in checker.select_events("code-path"):
        code_paths[event["name"]] += event["count"]
    return {
        "machines": len({event.host for event in checker.events}),
        "users": len({operation["user"] for operation in checker.operations} - {"admin"}),
        "operations": len(checker.operations),
        "outcomes": outcomes,
        "faults": Counter(event["fault"] for event in checker.select_events("fault")),
        "skipped_faults": Counter(event["fault"] for event in checker.select_events("skipped-fault")),
        "code_paths": code_paths,
        "effects": len(checker.select_events("effect")),
        "values_read": sum(len(read["values"]) for item in checker.operations for read in item.reads),
        "keys": len(checker.retentions),
        "saved_values": sum(map(len, checker.retentions.values())),
        "executions": len(executions),
        "late_executions": sum(
            any(
                checker.is_saved_throughout(retention, execution, execution)
                for retention in itertools.chain(*checker.retentions.get(execution["key"], {}).values())
            )
            for execution in executions
        ),
        "inspected_files": sum(len(event["files"]) for event in checker.select_events("inspection")),
        "dataset_reads": sum("versions" in read.fields for item in checker.operations for read in item.reads),
        "shared_path_answers": Counter(
            ("own" if item.success["answer"] == item["text"] else "raced")
            + (", executed" if item.success["author"] == item["id"] else ", restored")
            for item in checker.operations
            if item.success and "shared_path" in item.invocation.fields
        ),
        "gc_under_flapping": Counter(
            cycle.completion["kind"] if cycle.completion else "interrupted"
            for cycle in checker.select_cycles_under_flapping()
        ),
        "exports_raced_by_gc": _count_raced_exports(checker),
        "shuffles": sum("is_shuffle" in item.invocation.fields for item in checker.operations),
        "nested_runs": sum("is_nested" in item.invocation.fields for item in checker.operations),
        "probe_attempts": [len(probe["topics"]) for probe in checker.select_events("reclamation-probe")],
        "reclaimed_entries": sum(cycle["reclaimed_entries"] for cycle in cycles),
        "reclaimed_bytes": sum(cycle["reclaimed_bytes"] for cycle in cycles),
        **_summarize_failovers(checker),
    }


def _summarize_failovers(checker: Checker) -> dict[str, Any]:
    """Commands that shared a cycle have equal reports, which count once."""
    failovers = [event for event in checker.select_events("fault") if event["fault"] == FAILOVER_FAULT]
    ends = {event.host: event for event in checker.select_events("load-end")}
    reports, loaded_reports, durations = set(), set(), []
    for cycle in checker.select_operations("gc"):
        if cycle.success and any(happens_before(event, cycle.invocation) for event in failovers):
            report = tuple(cycle.success[name] for name in ("reclaimed_bytes", "live_bytes", "live_entries"))
            reports.add(report)
            durations.append(round(cycle.success["time"] - cycle.invocation["time"]))
            if happens_before(cycle.success, ends.get(cycle.success.host)):
                loaded_reports.add(report)
    return {
        "observed_failovers": len({event["version"] for event in failovers}),
        "cycles_after_failovers": len(reports),
        "max_gc_seconds_after_failovers": max(durations, default=0),
        "reclaimed_bytes_after_failovers": sum(report[0] for report in reports),
        "reclaimed_bytes_after_failovers_under_load": sum(report[0] for report in loaded_reports),
    }


def _count_raced_exports(checker: Checker) -> Counter[str]:
    """Count the exports within which their user's `gc` finished, by whether a store fault began meanwhile."""
    faults = [event for event in checker.select_events("fault") if STORE_FAULT.search(event["fault"])]
    counts: Counter[str] = Counter()
    for export, cycle in itertools.product(*map(checker.select_operations, ("export", "gc"))):
        start, end = cycle.invocation, cycle.success
        if (
            cycle["user"] == export["user"]
            and happens_before(export.invocation, start)
            and export.completion
            and happens_before(end, export.completion)
        ):
            has_fault = any(happens_before(start, fault) and happens_before(fault, end) for fault in faults)
            counts["with a store fault" if has_fault else "without a store fault"] += 1
    return counts

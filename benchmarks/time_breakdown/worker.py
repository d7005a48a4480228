"""Runs the `recell` command of a worker, and appends its spans of activity to LOG as lines of JSON.

python -P benchmarks/time_breakdown/worker.py LOG node FILE --slots 1

A span is [state, function name, start, end, task count, CPU seconds, seconds runnable without a core].
"""

import functools
import json
import sys
import time
from pathlib import Path

from recell.__main__ import main
from recell.execution.worker.lease_run import LeaseRun
from recell.execution.worker.reporter import Reporter
from recell.tracing.files.record_serving import FileServer


def write_span(state, name, start_time, task_count=0, cpu_seconds=0.0, runnable_seconds=0.0):
    numbers = (start_time, time.time(), task_count, cpu_seconds, runnable_seconds)
    log.write(json.dumps([state, name, *(round(number, 4) for number in numbers)]) + "\n")


def read_scheduler_seconds(process_id):
    """Return how long the main thread has run and has waited for a core, or None after its exit."""
    try:
        return [int(field) / 1e9 for field in Path(f"/proc/{process_id}/schedstat").read_text().split()[:2]]
    except (FileNotFoundError, ProcessLookupError):
        return None


def instrument_lease_method(method_name, state):
    original = getattr(LeaseRun, method_name)

    @functools.wraps(original)
    async def call_method(run, *arguments):
        start_time, finished_count = time.time(), run._finished_count
        process_id = arguments[0].get_process_id() if state == "execute" else None
        before = process_id and read_scheduler_seconds(process_id)
        try:
            return await original(run, *arguments)
        finally:
            after = before and read_scheduler_seconds(process_id)
            seconds = [new - old for new, old in zip(after, before, strict=True)] if after else []
            write_span(
                state, run._lease.group_name, start_time, run._finished_count - finished_count, *seconds
            )

    setattr(LeaseRun, method_name, call_method)


def instrument_reports():
    start_report = Reporter.start_report

    def start_timed_report(reporter, report):
        name = report.group.name if report.group else ""
        start_time, task_count = time.time(), len(report.records)
        task = start_report(reporter, report)
        task.add_done_callback(lambda _: write_span("save", name, start_time, task_count))
        return task

    Reporter.start_report = start_timed_report


def instrument_file_checks():
    serve_request = FileServer.serve_request

    def serve_timed_request(server, *arguments):
        start_time = time.time()
        try:
            return serve_request(server, *arguments)
        finally:
            write_span("check", "file checks", start_time)

    FileServer.serve_request = serve_timed_request


if __name__ == "__main__":
    with open(sys.argv.pop(1), "a", buffering=1) as log:
        instrument_lease_method("_fetch_inputs", "fetch")
        instrument_lease_method("_run_batches", "start")
        instrument_lease_method("_run_batch", "execute")
        instrument_reports()
        instrument_file_checks()
        main()

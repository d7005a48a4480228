"""Starting, following and cancelling a run in a session or a batch job of its own."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import click

from recell.cluster.embedded import get_home_directory
from recell.formats.errors import InvalidInputError
from recell.notebook import events
from recell.notebook.controller.event_log import follow_events
from recell.notebook.controller.run_directory import ControllerJob, Launch, RunDirectory
from recell.notebook.controller.terminal import Terminal
from recell.notebook.document import Document
from recell.notebook.progress import LOG_INTERVAL
from recell.server.batch.schedulers import SCHEDULERS, JobResources, SchedulerError

_READ_INTERVAL = 0.1
# The seconds between two questions to a batch system.
_JOB_POLL_INTERVAL = 10.0


def find_run(name: str) -> RunDirectory:
    return RunDirectory.find_by_name(get_home_directory() / "runs", name)


def detach_run(launch: Launch) -> int:
    """Start the run, and return an exit status once the cluster has accepted or refused it."""
    directory = _create_directory(launch)
    # A shell script's background job ignores SIGINT, and the run would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with open(directory.path / "controller.log", "wb") as log:
        process = subprocess.Popen(
            _build_command(launch, directory),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    directory.record_process(process.pid)
    return follow_run(directory, until_start=True)


def submit_run(launch: Launch, scheduler_name: str, **job_options: Any) -> int:
    """Queue the run, and return an exit status. `job_options` are fields of JobResources."""
    if not launch.request.cluster_file:
        raise InvalidInputError(
            "--submit needs --cluster or RECELL_CLUSTER, on a file system that jobs can read"
        )
    directory, scheduler = _create_directory(launch), SCHEDULERS[scheduler_name]
    job_options["directives"] = (*scheduler.client_directives, *job_options["directives"])
    resources = JobResources(name="recell-run", log_directory=str(directory.path), **job_options)
    commands = [f"cd {shlex.quote(os.getcwd())}", f"exec {shlex.join(_build_command(launch, directory))}"]
    job_id = scheduler.submit_job(resources, scheduler.render_script(resources, commands))
    directory.record_controller(ControllerJob(scheduler_name, resources.name, job_id))
    click.echo(f"Submitted job {job_id}. {_describe_commands(directory)}", err=True)
    return 0


def follow_run(directory: RunDirectory, *, until_start: bool = False) -> int:
    """Print the run from its start, as `recell run` would, and return its exit status."""
    launch = directory.read_launch()
    terminal = Terminal(len(Document(launch.request.notebook).code_cells), launch.shows_outputs)
    is_job = isinstance(directory.read_controller(), ControllerJob)
    state, check_time, progress_time = "running", 0.0, 0.0
    progress = None
    try:
        for batch in follow_events(directory):
            for event in batch:
                progress = event if isinstance(event, events.ProgressUpdated) else None
                if until_start and isinstance(event, events.RunStarted):
                    terminal.write_line(f"Started {event.name}. {_describe_commands(directory)}")
                    return 0
                if not progress:
                    terminal.handle_event(event)
            if batch:
                continue
            if state == "ended":  # The log was read once more after that was known.
                return _report_end(directory, terminal)
            now = time.monotonic()
            if progress and (os.isatty(2) or now - progress_time >= LOG_INTERVAL):
                terminal.handle_event(progress)
                progress, progress_time = None, now
            if (
                not is_job
                or now - check_time >= _JOB_POLL_INTERVAL
                or directory.read_exit_status() is not None
            ):
                previous_state, check_time = state, now
                with contextlib.suppress(SchedulerError):  # The job outlives an outage of its scheduler.
                    state = get_state(directory)
                if state not in (previous_state, "running", "ended"):
                    terminal.write_line(f"Note: The job is {state}.")
            terminal.flush_streams()
            time.sleep(_READ_INTERVAL)
    except KeyboardInterrupt:
        terminal.write_line(f"The run continues. {_describe_commands(directory)}")
    finally:
        terminal.flush_streams()
    return 1


def cancel_run(directory: RunDirectory) -> bool:
    """Return once the run has ended, or False if it had ended before."""
    if (state := get_state(directory)) == "ended":
        return False
    directory.request_cancellation()
    controller = directory.read_controller()
    if state != "running" and isinstance(controller, ControllerJob):
        SCHEDULERS[controller.scheduler_name].cancel_jobs([controller.job_id])
    while get_state(directory) != "ended":
        time.sleep(_READ_INTERVAL * (10 if isinstance(controller, ControllerJob) else 1))
    return True


def get_state(directory: RunDirectory) -> str:
    """Return "running", "ended", or the state of a job that is neither."""
    controller = directory.read_controller()
    if controller is None or directory.read_exit_status() is not None:
        return "ended"
    if isinstance(controller, ControllerJob):
        return (
            SCHEDULERS[controller.scheduler_name]
            .list_jobs(controller.job_name)
            .get(controller.job_id, "ended")
        )
    return "running" if directory.is_process_alive(controller) else "ended"


def _report_end(directory: RunDirectory, terminal: Terminal) -> int:
    if text := directory.read_process_logs().strip():
        terminal.write_line(text)
    if (status := directory.read_exit_status()) is None:
        cause = "was cancelled" if directory.is_cancelled() else "ended without a result"
        terminal.write_line(
            f"Error: The run of {directory.name} {cause}. Finished cells and tasks stay saved."
        )
    return 1 if status is None else status


def _create_directory(launch: Launch) -> RunDirectory:
    name = launch.request.name or Path(launch.request.path).stem
    directory = RunDirectory.get_for_name(get_home_directory() / "runs", name)
    if (state := get_state(directory)) != "ended":
        raise InvalidInputError(
            f"A detached run of {name} is {state}. Pass another --name. {_describe_commands(directory)}"
        )
    directory.create(launch)
    return directory


def _build_command(launch: Launch, directory: RunDirectory) -> list[str]:
    """Return this interpreter's options and main module, with the arguments of a detached controller."""
    prefix = sys.orig_argv[1 : len(sys.orig_argv) - len(sys.argv) + 1]
    return [sys.executable, *prefix, "run", "--run-directory", str(directory.path), "--", launch.request.path]


def _describe_commands(directory: RunDirectory) -> str:
    name = shlex.quote(directory.name)
    return f"Follow it with `recell attach {name}`, or end it with `recell cancel {name}`."

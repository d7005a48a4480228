"""Lets the processes that a cell or a task has started report their tasks, so that its task tree has them.

Such a process is a client of its own. It appends its results to a file that an environment variable names.
The values that it pickles take the same way, as the results of a table without fingerprints.
"""

import contextlib
import fcntl
import functools
import os

import msgspec

from recell.cluster.embedded import get_home_directory
from recell.execution.force_ids import export_variable, get_variable
from recell.formats.content import Content
from recell.formats.task_tree import PICKLED_TABLE_NAME, TaskTable
from recell.tracing.scope import suspend_tracing

_VARIABLE_NAME = b"RECELL_PARENT_WORK"

_parent_ids: set[int] = set()  # Of this process and its ancestors, those that have forked.
_table_decoder = msgspec.json.Decoder(TaskTable)


class ParentWork(msgspec.Struct, array_like=True):
    """The work that `process_id` is running. A task has no `cluster_id`, and accepts any."""

    process_id: int
    report_path: bytes
    cluster_id: str
    namespace: str


@functools.cache
def _choose_report_path(process_id: int) -> bytes:
    with suspend_tracing():
        return os.fsencode(get_home_directory() / "subprocess-tasks" / os.urandom(8).hex())


@functools.lru_cache(maxsize=1)
def _encode_work(process_id: int, cluster_id: str, namespace: str) -> bytes:
    return msgspec.json.encode(ParentWork(process_id, _choose_report_path(process_id), cluster_id, namespace))


def export_parent_work(cluster_id: str, namespace: str) -> None:
    """Have the processes that this one starts from now on report to it, and use the import `namespace`."""
    export_variable(_VARIABLE_NAME, _encode_work(os.getpid(), cluster_id, namespace))


def find_parent_work(cluster_id: str = "") -> ParentWork | None:
    """Return the work that an ancestor of this process is running, unless it has another `cluster_id`."""
    if not (value := get_variable(_VARIABLE_NAME)):
        return None
    work = msgspec.json.decode(value, type=ParentWork)
    is_foreign = cluster_id and work.cluster_id and cluster_id != work.cluster_id
    return None if is_foreign or work.process_id == os.getpid() else work


def has_forked() -> bool:
    return os.getpid() in _parent_ids


os.register_at_fork(after_in_parent=lambda: _parent_ids.add(os.getpid()))


def append_tables(work: ParentWork, tables: list[TaskTable]) -> None:
    """Raises OSError if the report cannot be written."""
    with suspend_tracing():
        os.makedirs(os.path.dirname(work.report_path), exist_ok=True)
        with open(work.report_path, "ab") as file:
            with contextlib.suppress(OSError):  # Appending to a local file needs no lock.
                fcntl.flock(file, fcntl.LOCK_EX)
            # The first line break ends the partial line of a process that was killed.
            file.write(b"\n" + msgspec.json.Encoder().encode_lines(tables))


def take_reports() -> tuple[list[TaskTable], list[Content]]:
    """Return the tasks and the pickled values that descendants have reported since the last call."""
    tables: dict[str, TaskTable] = {}
    path = _choose_report_path(os.getpid())
    with suspend_tracing():
        try:
            file = open(path, "rb")  # noqa: SIM115
        except OSError:  # A process that could not write the file has said so.
            return [], []
        with file:
            os.unlink(path)
            for line in file:
                with contextlib.suppress(msgspec.DecodeError):
                    part = _table_decoder.decode(line)
                    table = tables.setdefault(part.name, TaskTable(part.name, [], [], []))
                    table.fingerprints += part.fingerprints
                    table.variants += part.variants
                    table.results += part.results
                    table.subtrees += part.subtrees
    pickled = tables.pop(PICKLED_TABLE_NAME, None)
    return list(tables.values()), pickled.results if pickled else []

"""Decides which differences from a checkpoint are explained by unseeded randomness or the clock.

Knowing that a cell read the clock says nothing about which of its results depend on it: a printed timing must
not excuse a stale variable. So each item is judged by itself. If the first execution differs from the
checkpoint, the notebook is executed again, under a shifted clock. An item that changes again is not
reproducible, so it cannot be verified. One that has the same new state each time is stale in the checkpoint.

Each execution is a new process with its own sandbox, so nothing has to be undone between them.
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence

import msgspec

from recell.formats.errors import RecellError
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.verification.alignment import find_source_difference, list_saved_cells
from recell.notebook.verification.report import CellVerification, Request, Verification, build_verification

# A random item with few possible values can repeat by chance, so its cell gets this many repetitions.
MAX_REPETITION_COUNT = 8
# In seconds. Libraries see the true clock, and the timestamps in a zip archive have this resolution.
MIN_REPETITION_DELAY = 2.0


def verify_checkpoint(
    checkpoint: StoredCheckpoint,
    request: Request,
    accepted_patterns: Sequence[str],
    on_notice: Callable[[str], None],
) -> Verification:
    name, digest = checkpoint.run.name, checkpoint.hex_digest
    if difference := find_source_difference(checkpoint, request.sources):
        return Verification(name, digest, "stale", False, difference, [], [])
    cells = _verify_cells(request, on_notice)
    codes = {item.code for item in checkpoint.notebook.guarded_files}
    guarded_cells = [
        cell
        for cell, (_, saved) in zip(cells, list_saved_cells(checkpoint), strict=False)
        if saved.record.code in codes and not cell.has_failed
    ]
    if guarded_cells:
        index = guarded_cells[-1].index
        on_notice(f"Executing up to cell {index} again, without the intermediate files that the cells kept")
        request = msgspec.structs.replace(
            request, sources=request.sources[:index], sample_fraction=0, hides_guarded_files=True
        )
        for cell, recomputed in zip(cells, _verify_cells(request, on_notice), strict=False):
            cell.differences += recomputed.differences
    return build_verification(name, digest, cells, accepted_patterns)


def _verify_cells(request: Request, on_notice: Callable[[str], None]) -> list[CellVerification]:
    cells = _execute_notebook(request)
    pending = [cell for cell in cells if cell.differences and not cell.has_failed]
    if pending:
        time.sleep(MIN_REPETITION_DELAY)
    for _ in range(MAX_REPETITION_COUNT):
        if pending:
            on_notice(f"Executing up to cell {pending[-1].index} again, to see which differences vary")
            _explain_differences(pending, request)
            pending = [cell for cell in pending if cell.has_unseeded_draws and cell.list_unexplained()]
    return cells


def _explain_differences(cells: list[CellVerification], request: Request) -> None:
    tasks = {item.task for cell in cells for item in cell.list_unexplained()}
    request = msgspec.structs.replace(
        request, sources=request.sources[: cells[-1].index], repeated_tasks=tasks
    )
    repetitions = {cell.index: cell for cell in _execute_notebook(request) if not cell.has_failed}
    for cell in cells:
        if repetition := repetitions.get(cell.index):
            identities = {item.get_identity() for item in repetition.differences}
            for item in cell.list_unexplained():
                item.is_explained = item.get_identity() not in identities


def _execute_notebook(request: Request) -> list[CellVerification]:
    with tempfile.TemporaryFile() as result_file:
        descriptor = result_file.fileno()
        process = subprocess.run(
            [sys.executable, "-P", "-m", "recell.notebook.verification.execution", str(descriptor)],
            input=msgspec.msgpack.encode(request),
            stdout=subprocess.DEVNULL,
            pass_fds=[descriptor],
            check=False,
        )
        result_file.seek(0)
        if not (data := result_file.read()):
            raise RecellError(f"The process that executed the cells exited with status {process.returncode}")
    return msgspec.msgpack.decode(data, type=list[CellVerification])

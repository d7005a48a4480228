"""T4 and T5: a 15-cell notebook whose state is eight arrays and four data frames of random float64."""

import mmap
import os
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.harness import RECELL_COMMAND, check_equal, run_timed, write_notebook

WRITER_COUNT = 3
UNCHANGED_RUN_COUNT = 5

_NBCLIENT_SCRIPT = """
import time, nbclient, nbformat
notebook = nbformat.read("trivial.ipynb", 4)
start = time.perf_counter()
nbclient.NotebookClient(notebook, kernel_name="python3").execute()
assert notebook.cells[-1].outputs[0].text == "13\\n"
print(time.perf_counter() - start)
"""
_DILL_SCRIPT = """
import os, time, dill
def save_session():
    start = time.perf_counter()
    with open("session.pickle", "wb") as file:
        dill.dump_module(file)
        file.flush()
        os.fsync(file)
    print(time.perf_counter() - start)
save_session()
"""


def build_cells(state_size: int) -> list[str]:
    seed, row_count = random.randrange(2**32), max(state_size // 12 // 64, 1)
    values = [f"np.random.default_rng({seed + index}).random(({row_count}, 8))" for index in range(12)]
    values[8:] = [f"pd.DataFrame({value})" for value in values[8:]]
    return [
        "import numpy as np, pandas as pd",
        *(f"state_{index} = {value}" for index, value in enumerate(values)),
        "total = float(state_0.sum() + state_11.to_numpy().sum())",
        "answer = repr(total)",
    ]


def measure_notebook_state(root: Path, tools: list[str], state_size: int) -> Iterator[tuple[str, float]]:
    cells = build_cells(state_size)
    _run_python(root, *cells)  # A virtual machine is slow to provide memory that it has never touched.
    plain_seconds, expected = _run_python(root, *cells, "print(answer)")
    if "recell" in tools:
        command = [*RECELL_COMMAND, "run", "state.ipynb", "--name", "benchmark/state"]
        # The same cells with no data give the fixed cost of a run, which is not checkpointing.
        empty_cells = build_cells(0)
        write_notebook(root / "state.ipynb", empty_cells)
        empty_seconds = _run_python(root, *empty_cells)[0]
        fixed_seconds = run_timed(command, {}, root)[0] - empty_seconds
        write_notebook(root / "state.ipynb", cells)
        added_seconds = run_timed(command, {}, root)[0] - plain_seconds
        yield "T5/added_by_whole_command/recell", added_seconds
        yield "T5/added_by_state/recell", added_seconds - fixed_seconds
        for _ in range(UNCHANGED_RUN_COUNT):
            yield "T4/unchanged/recell", run_timed(command, {}, root)[0]
        _, answer = _run_python(
            root, "import recell; print(recell.load_checkpoint('benchmark/state')['answer'])"
        )
        check_equal("recell answer", answer, expected)
        # The lower bound is their difference, since writing can overlap with computing.
        yield "T5/writing_two_copies/plain", _time_direct_writes(root, 2 * state_size)
        yield "T5/computing_the_state/plain", plain_seconds - empty_seconds
    if "dill" in tools:
        yield "T5/added_by_state/dill", float(_run_python(root, *cells, _DILL_SCRIPT)[1])
    if "nbclient" in tools:
        write_notebook(root / "trivial.ipynb", ["count = 0", *["count += 1"] * 13, "print(count)"])
        yield "T4/trivial_cells/nbclient", float(_run_python(root, _NBCLIENT_SCRIPT)[1])
    if "marimo" in tools:
        (root / "marimo_state.py").write_text(_build_marimo_source(cells))
        for phase in ("cold", "unchanged"):
            seconds, answer = run_timed(
                [sys.executable, "marimo_state.py"], {"MARIMO_SKIP_UPDATE_CHECK": 1}, root
            )
            check_equal("marimo answer", answer, expected)
            yield f"T4/{phase}/marimo", seconds


def _time_direct_writes(directory: Path, size: int) -> float:
    """Return the time in which several threads write and sync `size` bytes, bypassing the page cache."""
    block = mmap.mmap(-1, 8 * 2**20)
    block.write(os.urandom(len(block)))

    def write_file(path: Path) -> None:
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", buffering=0) as file:
            file.writelines([block] * round(size / WRITER_COUNT / len(block)))
            os.fdatasync(file)

    start = time.perf_counter()
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(write_file, [directory / f"direct-{index}" for index in range(WRITER_COUNT)]))
    return time.perf_counter() - start


def _run_python(directory: Path, *sources: str) -> tuple[float, str]:
    return run_timed([sys.executable, "-c", "\n".join(sources)], {}, directory)


def _build_marimo_source(cells: list[str]) -> str:
    bodies = [f"import marimo as mo; {cells[0]}"]
    bodies += [f"with mo.persistent_cache('cell_{n}'):\n        {cell}" for n, cell in enumerate(cells[1:])]
    definitions = "".join(
        f"@app.cell\ndef _():\n    {body}\n    return\n" for body in [*bodies, "print(answer)"]
    )
    return f"import marimo\napp = marimo.App()\n{definitions}app.run()\n"

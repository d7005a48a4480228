"""Times an edit of 8 tasks below upstream cells of several sizes, and checks every answer.

Each edit runs in a new process with an empty client cache, under a name of its own, as a colleague's does.
The sizes alternate. `first_s` is the first edit after the author's run, and `after_invalidation_s` the first
after another notebook's tasks were invalidated. Exits with 1 if the medians differ by over --max-ratio.
With --imported, a partner makes the edits on a second cluster, which has imported the author's bundle.
"""

import argparse
import contextlib
import itertools
import json
import random
import resource
import statistics
import sys
import tempfile
from pathlib import Path

from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    run_timed,
    start_default_cluster,
    summarize_samples,
    write_notebook,
)

EDITED_TASK_COUNT = 8


class EditedNotebook:
    """A notebook in `directory` with `task_count` new tasks above its threshold."""

    def __init__(self, directory: Path, task_count: int) -> None:
        self._directory, self.task_count = directory, task_count
        self._offset = random.randrange(10**12)
        self._thresholds = itertools.count()
        self.name = self._imported_name = ""
        self.cpu_times: list[float] = []
        directory.mkdir()

    def create_edit(self) -> tuple[list[str], str]:
        """Return the sources with a new threshold, and the expected output of the last cell."""
        threshold, offset = next(self._thresholds), self._offset
        sources = [
            "import recell",
            "@recell.task\ndef simulate(index):\n    return index * 3",
            f"values = simulate.map(range({offset}, {offset + self.task_count}))",
            f"selected = values[:{EDITED_TASK_COUNT}]",
            f"threshold = {threshold}",
            "@recell.task\ndef subtract(value, threshold):\n    return value - threshold\n"
            "print(sum(subtract.map(selected, threshold=threshold).result()))",
        ]
        self.name = self._imported_name or f"edit-{offset}-{threshold}"
        return sources, f"{sum(3 * (offset + index) - threshold for index in range(EDITED_TASK_COUNT))}\n"

    def export_bundle(self) -> None:
        run_timed([*RECELL_COMMAND, "export", self.name, "bundle"], {}, self._directory)

    def import_bundle(self) -> None:
        """Later edits continue the import, whose name they keep."""
        self._imported_name = f"partner-{self._offset}"
        run_timed([*RECELL_COMMAND, "import", "bundle", "--name", self._imported_name], {}, self._directory)

    def run_edit(self, is_first_run: bool = False) -> float:
        """Return the wall time of `recell run`."""
        sources, expected = self.create_edit()
        write_notebook(self._directory / "analysis.ipynb", sources)
        options = ("-q", "--name", self.name, "-o", "output.ipynb", "--report", "report.json")
        with tempfile.TemporaryDirectory() as home:
            command = [*RECELL_COMMAND, "run", "analysis.ipynb", *options]
            start_time = get_child_cpu_time()
            seconds, _ = run_timed(command, {"RECELL_HOME": home}, self._directory)
            self.cpu_times += [] if is_first_run else [get_child_cpu_time() - start_time]
        output, report = (json.loads((self._directory / name).read_text()) for name in options[4::2])
        check_equal("answer", "".join(output["cells"][-1]["outputs"][-1]["text"]), expected)
        executed_count = sum(cell["tasks"]["executed"] for cell in report["cells"])
        check_equal("executed tasks", executed_count, EDITED_TASK_COUNT + is_first_run * self.task_count)
        return seconds


def get_child_cpu_time() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_edits(root: Path, notebooks: list[EditedNotebook], edit_count: int) -> float:
    """Print a record for each size. Return the ratio of the last size's median to that of the first."""
    rounds = [[notebook.run_edit() for notebook in notebooks] for _ in range(edit_count)]
    other = EditedNotebook(root / "other", 1000)
    other.run_edit(is_first_run=True)
    run_timed([*RECELL_COMMAND, "invalidate", other.name, "--cell", 3], {}, root / "other")
    medians = []
    for notebook, samples in zip(notebooks, zip(*rounds, strict=True), strict=True):
        medians.append(statistics.median(samples))
        print_record(
            "edit_cost",
            upstream_tasks=notebook.task_count,
            wall_s=summarize_samples(samples),
            client_cpu_s=summarize_samples(notebook.cpu_times),
            first_s=round(samples[0], 3),
            first_client_cpu_s=round(notebook.cpu_times[0], 3),
            after_invalidation_s=round(notebook.run_edit(), 3),
            next_s=round(notebook.run_edit(), 3),
        )
    return medians[-1] / medians[0]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[1_000, 100_000, 1_000_000])
    parser.add_argument("--edits", type=int, default=5)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--max-ratio", type=float, default=1.25)
    parser.add_argument("--imported", action="store_true")
    options = parser.parse_args()
    with contextlib.ExitStack() as clusters:
        root = clusters.enter_context(start_default_cluster(3, options.workers))
        notebooks = [EditedNotebook(root / f"notebook-{count}", count) for count in options.sizes]
        for notebook in notebooks:
            notebook.run_edit(is_first_run=True)
        if options.imported:
            for notebook in notebooks:
                notebook.export_bundle()
            clusters.enter_context(start_default_cluster(3, options.workers))
            for notebook in notebooks:
                notebook.import_bundle()
        ratio = measure_edits(root, notebooks, options.edits)
    print_record("edit_cost_ratio", ratio=round(ratio, 2))
    sys.exit(ratio > options.max_ratio)

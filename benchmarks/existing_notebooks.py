"""Compares recell with nbclient on any notebooks: outputs, time, and executions after harmless edits.

Each notebook runs twice under nbclient, to find the cells with deterministic outputs. It then runs under
recell cold, unchanged, and after each edit. An edit inserts `pass` into two random cells, which then execute
on restored state. Every run uses a copy of ROOT. Run it without network access.
"""

import argparse
import collections
import copy
import functools
import json
import os
import random
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import nbformat

from benchmarks.harness import RECELL_COMMAND, print_record, run_timed, start_cluster

# Timings vary, and nbclient discards the help text of `name?`.
_NOT_COMPARABLE = re.compile(r"%(time|prun)|^\?|^[\w.]+\?+$", re.MULTILINE)
_ADDRESS = re.compile(r"0x[0-9a-fA-F]{6,}")


def get_code_cells(notebook: Any) -> list[Any]:
    return [cell for cell in notebook.cells if cell.cell_type == "code"]


def read_outputs(path: Path) -> list[str]:
    """Return each code cell's standard output, displayed text, PNG data and exception type."""

    def describe_output(output: Any) -> str:
        data = output.get("data", {})
        text = output.get("text", "") if output.get("name") == "stdout" else data.get("text/plain", "")
        return _ADDRESS.sub("", text) + data.get("image/png", "").strip() + output.get("ename", "")

    return ["".join(map(describe_output, cell.outputs)) for cell in get_code_cells(nbformat.read(path, 4))]


def compare_notebook(path: Path, root: Path, scratch: Path, edit_count: int) -> collections.Counter[str]:
    notebook = nbformat.read(path, 4)
    notebook.metadata.pop("kernelspec", None)
    notebook.cells = [cell for cell in get_code_cells(notebook) if cell.source.strip()]
    for cell in notebook.cells:
        cell.metadata.tags = ["raises-exception"]
    counts = collections.Counter(notebooks=1, cells=len(notebook.cells))
    with tempfile.TemporaryDirectory(dir=scratch) as directory:
        project, output, report = (Path(directory, name) for name in ("project", "out.ipynb", "report.json"))
        input_path = project / path.relative_to(root)

        def run_command(command: list[object], document: Any, *, is_cold: bool) -> int:
            if is_cold:
                shutil.rmtree(project, ignore_errors=True)
                shutil.copytree(root, project)
            nbformat.write(document, input_path)
            environment = {
                "RECELL_CLUSTER": scratch / "cluster/cluster.toml",
                "RECELL_HOME": f"{directory}/home",
            }
            return round(1000 * run_timed(command, environment, input_path.parent)[0])

        references = []
        for _ in range(2):
            command: list[object] = ["jupyter", "execute", input_path, "--output", output]
            counts["nbclient_ms"] = run_command(command, notebook, is_cold=True)
            references.append(read_outputs(output))
        expected = {
            index: first
            for index, (first, second) in enumerate(zip(*references, strict=True))
            if first == second and not _NOT_COMPARABLE.search(notebook.cells[index].source)
        }
        editable = [index for index, cell in enumerate(notebook.cells) if not cell.source.startswith("%%")]
        random.Random(path.name).shuffle(editable)
        edits = [("edit", editable[2 * index : 2 * index + 2]) for index in range(edit_count)]
        for phase, edited in [("cold", []), ("unchanged", []), *edits]:
            document = copy.deepcopy(notebook)
            for index in edited:
                document.cells[index].source = f"pass\n{document.cells[index].source}"
            command = [*RECELL_COMMAND, "run", "-q", input_path, "-o", output, "--report", report]
            counts[f"{phase}_ms"] += run_command(command, document, is_cold=phase == "cold")
            cell_reports = json.loads(report.read_text())["cells"]
            executed_cells = get_code_cells(nbformat.read(output, 4))
            for index, actual in enumerate(read_outputs(output)):
                location = f"{path.name} {phase} {edited} cell {index} {document.cells[index].source[:160]!r}"
                counts["compared"] += index in expected
                if expected.get(index, actual) != actual:
                    counts["different"] += 1
                    start = max(0, len(os.path.commonprefix([actual, expected[index]])) - 40)  # noqa: RUF071
                    excerpt = slice(start, start + 200)
                    print(
                        f"DIFFERENT {location}: {actual[excerpt]!r}, expected {expected[index][excerpt]!r}",
                        file=sys.stderr,
                    )
                has_failed = any("ename" in item for item in executed_cells[index].outputs)
                is_required = phase == "cold" or index in edited or has_failed
                if cell_reports[index]["status"] == "replayed":
                    counts[f"{phase}_replays"] += 1
                elif cell_reports[index]["status"] != "restored" and not is_required:
                    counts[f"{phase}_other_executions"] += 1
                    print(f"EXECUTED {location}: {cell_reports[index]['reason']}", file=sys.stderr)
    print_record("existing_notebook", name=path.name, **counts)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path)
    parser.add_argument("notebooks", type=Path, nargs="+")
    parser.add_argument("--edits", type=int, default=3)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    with start_cluster(3, 4) as scratch, ThreadPoolExecutor(options.processes) as pool:
        compare = functools.partial(
            compare_notebook, root=options.root, scratch=scratch, edit_count=options.edits
        )
        futures = [pool.submit(compare, path) for path in options.notebooks]
    print_record("existing_notebooks", **sum((future.result() for future in futures), collections.Counter()))


if __name__ == "__main__":
    main()

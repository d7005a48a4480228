"""Applies seeded edits to generated notebooks, and compares each run with plain execution.

Usage: python -m tests.fuzzing.campaign FIRST_SEED SEED_COUNT [--edits N] [--processes N]
"""

import argparse
import collections
import functools
import json
import os
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr

from tests.fuzzing.library_statements import LIBRARY_SOURCES
from tests.fuzzing.oracle import call_in_new_process, describe_checkpoint, execute_cells
from tests.fuzzing.programs import Program
from tests.support.notebooks import Project
from tests.support.serialization import install_library


def create_project(root):
    project, site_directory = Project(root), root / "site-packages"
    for name, source in LIBRARY_SOURCES.items():
        install_library(site_directory, name, "1.0", source)
    search_path = [str(site_directory), *filter(None, [os.environ.get("PYTHONPATH")])]
    project.environment["PYTHONPATH"] = os.pathsep.join(search_path)
    return project


def encode_file(relative_path, text):
    if not relative_path.endswith(".nc"):
        return text.encode()
    dataset = xr.Dataset({"t": ("time", np.arange(6) * int(text) % 7)}, {"time": np.arange(6)})
    return bytes(dataset.to_netcdf(engine="scipy"))


def run_notebook(project, cells):
    """Run all of `cells`, also those after a cell that raises."""
    project.write_notebook(cells)
    notebook = json.loads(project.notebook_path.read_text())
    for cell in notebook["cells"]:
        cell["metadata"]["tags"] = ["raises-exception"]
    project.notebook_path.write_text(json.dumps(notebook))
    return project.run()


def write_inputs(program, directory):
    for name in ("data", "output"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    for relative_path, text in program.files.items():
        path = directory / relative_path
        if text is None:
            path.unlink(missing_ok=True)
        elif not path.exists() or path.read_bytes() != encode_file(relative_path, text):
            path.write_bytes(encode_file(relative_path, text))


def check_run(program, project, seen_inputs):
    """Assert that outputs, variables and written files are right. Return the run and its needless cells."""
    reference_directory = project.root / "reference"
    shutil.rmtree(reference_directory, ignore_errors=True)
    for directory in (project.directory, reference_directory):
        write_inputs(program, directory)
    project.environment.update(program.environment)
    expected = call_in_new_process(execute_cells, program.cells, reference_directory, project.environment)

    result = run_notebook(project, program.cells)

    errors = {
        index: output
        for index, outputs in enumerate(result.outputs, 1)
        for output in outputs
        if output["output_type"] == "error"
    }
    assert {index: error["ename"] for index, error in errors.items()} == expected["errors"], (
        f"errors {[(index, error['evalue']) for index, error in errors.items()]}, not {expected['errors']}"
    )
    texts = [re.sub(r"<Figure size .*\n", "", text) for text in result.texts]
    assert texts == expected["texts"], f"outputs {texts}, expected {expected['texts']}"
    variables = call_in_new_process(describe_checkpoint, project.name, project.directory, project.environment)
    assert variables == expected["variables"], sorted(variables.items() ^ expected["variables"].items())
    for path in (reference_directory / "output").iterdir():
        assert (project.directory / "output" / path.name).read_text() == path.read_text(), path.name
    needless = [
        index
        for index in result.executed
        if index not in errors and expected["inputs"][index - 1] in seen_inputs
    ]
    seen_inputs.update(expected["inputs"])
    return result, needless


def run_sequence(seed, edit_count):
    """Return counts for one notebook. An execution is needless if the cell ran before with equal inputs."""
    program, counts, seen_inputs = Program(seed), collections.Counter(), set()
    with tempfile.TemporaryDirectory() as root:
        project = create_project(Path(root))
        for step in range(edit_count + 1):
            kind = program.apply_edit() if step else "first run"
            try:
                result, needless = check_run(program, project, seen_inputs)
            except Exception as error:
                cells = "\n".join(
                    f"--- {index}\n{cell}"
                    for index, cell in [*enumerate(program.cells, 1)][len(program.preamble) :]
                )
                print(f"FAILED seed={seed} step={step} edit={kind}: {error}\n{cells}", file=sys.stderr)
                return counts + collections.Counter(failures=1)
            for index in needless:
                cell, reason = program.cells[index - 1], result.get_reason(index)
                print(f"needless seed={seed} step={step}: {cell!r}: {reason}", file=sys.stderr)
            if step:
                counts.update(
                    edits=1, cells=len(program.cells), executed=len(result.executed), needless=len(needless)
                )
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--edits", type=int, default=20)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with ThreadPoolExecutor(options.processes) as pool:
        totals = sum(
            pool.map(functools.partial(run_sequence, edit_count=options.edits), seeds), collections.Counter()
        )
    print(json.dumps({"failures": 0, "needless": 0, **totals}))
    sys.exit(bool(totals["failures"]))

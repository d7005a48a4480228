"""Applies seeded edits to generated notebooks, and compares each run with plain execution.

Usage: python -m tests.fuzzing.campaign FIRST_SEED SEED_COUNT [--edits N] [--processes N] [--opaque]
    [--indirect]
"""

import argparse
import collections
import functools
import json
import os
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr

from tests.fuzzing import indirect_statements, library_statements, opaque_statements
from tests.fuzzing.interfaces import run_with_command, run_with_kernel
from tests.fuzzing.oracle import call_in_new_process, execute_cells
from tests.fuzzing.programs import Program
from tests.support.notebooks import Project
from tests.support.serialization import install_library

EDITS_PER_USER = 5


def create_project(root):
    project, site_directory = Project(root), root / "site-packages"
    for name, source in (library_statements.LIBRARY_SOURCES | opaque_statements.LIBRARY_SOURCES).items():
        install_library(site_directory, name, "1.0", source)
    search_path = [str(site_directory), *filter(None, [os.environ.get("PYTHONPATH")])]
    project.environment["PYTHONPATH"] = os.pathsep.join(search_path)
    # Kernels that share a history database print an error when it is locked.
    project.environment["IPYTHONDIR"] = str(root / "ipython")
    return project


def encode_file(relative_path, text):
    if not relative_path.endswith(".nc"):
        return text.encode()
    dataset = xr.Dataset({"t": ("time", np.arange(6) * int(text) % 7)}, {"time": np.arange(6)})
    return bytes(dataset.to_netcdf(engine="scipy"))


def write_inputs(program, directory):
    for name in ("data", "output"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    for relative_path, text in program.files.items():
        path = directory / relative_path
        if text is None:
            path.unlink(missing_ok=True)
        elif relative_path == indirect_statements.LINK_PATH:
            path.unlink(missing_ok=True)
            path.symlink_to(f"data/i{text}.txt")
        elif not path.exists() or path.read_bytes() != encode_file(relative_path, text):
            path.write_bytes(encode_file(relative_path, text))


def check_run(program, cells, project, run_cells, seen_inputs):
    """Assert that outputs, variables and written files are right. Return the run and its needless cells."""
    reference_directory = project.root / "reference"
    shutil.rmtree(reference_directory, ignore_errors=True)
    for directory in (project.directory, reference_directory):
        write_inputs(program, directory)
    project.environment.update(program.environment)
    expected = call_in_new_process(execute_cells, cells, reference_directory, project.environment)

    outcome = run_cells(project, cells)

    error_types = {index: error[0] for index, error in outcome.errors.items()}
    assert error_types == expected["errors"], f"errors {outcome.errors}, expected {expected['errors']}"
    assert outcome.texts == expected["texts"], f"outputs {outcome.texts}, expected {expected['texts']}"
    assert outcome.variables.keys() == expected["variables"].keys(), f"variables {sorted(outcome.variables)}"
    for name, value in expected["variables"].items():
        assert outcome.variables[name] == value, f"{name} is {outcome.variables[name]}, expected {value}"
    for path in (reference_directory / "output").iterdir():
        assert (project.directory / "output" / path.name).read_text() == path.read_text(), path.name
    succeeded = sorted(outcome.reasons.keys() - outcome.errors.keys())
    needless = [index for index in succeeded if expected["inputs"][index - 1] in seen_inputs]
    seen_inputs.update(expected["inputs"])
    return outcome, needless


def run_sequence(seed, edit_count, is_opaque=False, is_indirect=False):
    """Return counts for one notebook. An execution is needless if the cell ran before with equal inputs.

    Every fifth seed uses the Jupyter kernel, and also executes three cells again out of order.
    """
    program, counts, seen_inputs = Program(seed, is_opaque, is_indirect), collections.Counter(), set()
    uses_kernel = seed % 5 == 4
    with tempfile.TemporaryDirectory() as root:
        project = create_project(Path(root))
        for step in range(edit_count + 1):
            kind = program.apply_edit() if step else "first run"
            if step % EDITS_PER_USER == EDITS_PER_USER - 1:
                project = project.copy_for_colleague(f"colleague{step}")
            cells = program.cells + (program.cells[-2:-8:-2] if uses_kernel else [])
            run_cells = run_with_kernel if uses_kernel else run_with_command
            try:
                outcome, needless = check_run(program, cells, project, run_cells, seen_inputs)
            except Exception as error:
                body = [f"--- {index}\n{cell}" for index, cell in enumerate(cells, 1)][
                    len(program.preamble) :
                ]
                report = "\n".join(
                    [f"FAILED seed={seed} step={step} edit={kind}: {error!r}", traceback.format_exc(), *body]
                )
                print(report, file=sys.stderr)
                return counts + collections.Counter(failures=1)
            for index in needless:
                cell, reason = cells[index - 1], outcome.reasons[index]
                print(f"needless seed={seed} step={step}: {cell!r}: {reason}", file=sys.stderr)
            if step:
                counts.update(
                    edits=1, cells=len(cells), executed=len(outcome.reasons), needless=len(needless)
                )
    print(f"finished seed={seed}: {json.dumps(counts)}", file=sys.stderr)
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--edits", type=int, default=20)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--opaque", action="store_true", help="add opaque state and expensive cells")
    parser.add_argument("--indirect", action="store_true", help="add links, programs and caught errors")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with ThreadPoolExecutor(options.processes) as pool:
        run_seed = functools.partial(
            run_sequence, edit_count=options.edits, is_opaque=options.opaque, is_indirect=options.indirect
        )
        totals = sum(pool.map(run_seed, seeds), collections.Counter())
    print(json.dumps({"failures": 0, "needless": 0, **totals}))
    sys.exit(bool(totals["failures"]))

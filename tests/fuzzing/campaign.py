"""Applies seeded edits to generated notebooks, and compares each run with plain execution.

Usage: python -m tests.fuzzing.campaign FIRST_SEED SEED_COUNT [--edits N] [--processes N] [--opaque]
    [--indirect] [--external] [--partner-cluster CLUSTER_FILE]
"""

import argparse
import collections
import functools
import itertools
import json
import os
import random
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr

from tests.fuzzing import indirect_statements, library_statements, opaque_statements
from tests.fuzzing.bundles import ABSENT_INPUT_MESSAGE, AssumedUrls, choose_options, transfer_project
from tests.fuzzing.interfaces import run_with_command, run_with_kernel
from tests.fuzzing.oracle import call_in_new_process, execute_cells
from tests.fuzzing.programs import Program
from tests.fuzzing.variables import is_described
from tests.support.http_server import run_http_server
from tests.support.notebooks import Project
from tests.support.serialization import install_library

EDITS_PER_USER = 5
EDITS_PER_PARTNER = 3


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


def encode_response(response):
    return (lambda handler: (response, {}, b"")) if isinstance(response, int) else response.encode()


def write_inputs(program, directory, includes_data=True):
    for name in ["output"] + ["data"] * includes_data:
        (directory / name).mkdir(parents=True, exist_ok=True)
    for relative_path, text in program.files.items():
        path = directory / relative_path
        if relative_path.startswith("data/") and not includes_data:
            continue
        if text is None:
            path.unlink(missing_ok=True)
        elif relative_path == indirect_statements.LINK_PATH:
            path.unlink(missing_ok=True)
            path.symlink_to(f"data/i{text}.txt")
        elif not path.exists() or path.read_bytes() != encode_file(relative_path, text):
            path.write_bytes(encode_file(relative_path, text))


def check_run(program, cells, project, run_cells, seen_inputs, assumed_urls, export_options=None):
    """Assert that outputs, variables and written files are right. Return the run and its needless cells.

    With `export_options`, `project` has only the data of a bundle that was exported with them. If it has
    none, a cell may fail for an absent input. Only earlier cells are then compared, and the run is None.
    The same holds for a cell that fails for one of `assumed_urls`.
    """
    has_inputs = export_options is None or "--with-inputs" in export_options
    reference_directory = project.root / "reference"
    shutil.rmtree(reference_directory, ignore_errors=True)
    write_inputs(program, project.directory, includes_data=export_options is None)
    write_inputs(program, reference_directory)
    project.environment.update(program.environment)
    run_reference = functools.partial(
        execute_cells, uses_ipython=program.is_external, has_front_end=run_cells is run_with_kernel
    )
    with assumed_urls.serve_reference():
        expected = call_in_new_process(run_reference, cells, reference_directory, project.environment)
    expected["variables"] = {
        name: value for name, value in expected["variables"].items() if is_described(name, has_inputs)
    }

    outcome = run_cells(project, cells) if has_inputs else run_with_command(project, cells, has_inputs=False)

    refused = assumed_urls.list_refused_cells(outcome.errors, expected)
    if not has_inputs:
        refused += [index for index, error in outcome.errors.items() if ABSENT_INPUT_MESSAGE.search(error[1])]
    if refused:
        texts, expected_texts = (items[: min(refused) - 1] for items in (outcome.texts, expected["texts"]))
        assert texts == expected_texts, f"outputs {texts}, expected {expected_texts}"
        return None, []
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


def run_sequence(
    seed, edit_count, is_opaque=False, is_indirect=False, is_external=False, partner_cluster=None
):
    """Return counts for one notebook. An execution is needless if the cell ran before with equal inputs.

    Every fifth seed uses the Jupyter kernel, and also executes three cells again out of order.

    With the cluster file `partner_cluster`, the notebook moves between that cluster and RECELL_CLUSTER in
    bundles. Each partner makes two edits with only the bundle's data, and a third with all input files.
    The kernel then runs only the first two, and only if the bundle has inputs.
    """
    program = Program(seed, is_opaque, is_indirect, is_external, is_exported=bool(partner_cluster))
    counts, seen_inputs, option_generator = collections.Counter(), set(), random.Random(f"bundles {seed}")
    cluster_files, bodies = itertools.cycle([partner_cluster, os.environ.get("RECELL_CLUSTER")]), {}
    with tempfile.TemporaryDirectory() as root, run_http_server(bodies) as base_url:
        project, assumed_urls = create_project(Path(root)), AssumedUrls(base_url, bodies)
        project.environment |= {"FUZZ_URL": base_url} if is_external else {}
        for step in range(edit_count + 1):
            is_transfer = partner_cluster and step % EDITS_PER_PARTNER == 1
            if is_transfer:
                export_options, import_options = choose_options(option_generator)
            elif not partner_cluster or step % EDITS_PER_PARTNER == 0:
                export_options = None
            uses_kernel = seed % 5 == 4 and (not partner_cluster or "--with-inputs" in (export_options or ()))
            kind = program.apply_edit(can_edit_inputs=export_options is None) if step else "first run"
            bodies.update({path: encode_response(response) for path, response in program.responses.items()})
            if not partner_cluster and step % EDITS_PER_USER == EDITS_PER_USER - 1:
                project = project.copy_for_colleague(f"colleague{step}")
            cells = program.cells + (program.cells[-2:-8:-2] if uses_kernel else [])
            run_cells = run_with_kernel if uses_kernel else run_with_command
            try:
                if is_transfer:
                    project = transfer_project(
                        project, f"partner{step}", next(cluster_files), export_options, import_options
                    )
                    counts.update(bundles=1)
                    assumed_urls.load_bundle(project)
                assumed_urls.set_responses(program.responses)
                outcome, needless = check_run(
                    program, cells, project, run_cells, seen_inputs, assumed_urls, export_options
                )
            except Exception as error:
                body = [f"--- {index}\n{cell}" for index, cell in enumerate(cells, 1)][
                    len(program.preamble) :
                ]
                summary = f"FAILED seed={seed} step={step} edit={kind} export={export_options}: {error!r}"
                report = "\n".join([summary, traceback.format_exc(), *body])
                print(report, file=sys.stderr)
                return counts + collections.Counter(failures=1)
            if outcome is None:
                counts.update(edits=1, refusals=1)
                continue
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
    parser.add_argument("--external", action="store_true", help="add URLs, magics and widgets")
    parser.add_argument("--partner-cluster", type=os.path.abspath, help="exchange bundles with this cluster")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with ThreadPoolExecutor(options.processes) as pool:
        run_seed = functools.partial(
            run_sequence,
            edit_count=options.edits,
            is_opaque=options.opaque,
            is_indirect=options.indirect,
            is_external=options.external,
            partner_cluster=options.partner_cluster,
        )
        totals = sum(pool.map(run_seed, seeds), collections.Counter())
    print(json.dumps({"failures": 0, "needless": 0, **totals}))
    sys.exit(bool(totals["failures"]))

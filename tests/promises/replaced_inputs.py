"""Users edit thresholds while the input files are replaced, and `gc` races an export.

Usage: python -m tests.promises.replaced_inputs DIRECTORY SECONDS USER_COUNT SEED

A run may combine versions of different files, as a fresh run would. The check requires that:

- each value comes from a version of its file that was in place at some time during the run;
- the checkpoint has the values that the run printed, also with one store node down.
"""

import itertools
import json
import math
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr

from tests.support.cluster import LocalCluster, run_recell
from tests.support.notebooks import Project, build_notebook

FILE_COUNT = 6
DAY_COUNT = 10
# Few versions and thresholds, so that files return to earlier contents and users race on equal cells.
VERSION_COUNT = 4
THRESHOLDS = (1, 2, 3)

IMPORTS = "import glob, json, numpy as np, recell, xarray as xr\npaths = sorted(glob.glob(DATA + '/*.nc'))"
NOTEBOOKS = {
    "tasks": [
        "@recell.task\ndef read_file(path):\n    return xr.load_dataset(path).tas.values\n"
        "arrays = read_file.map(paths)",
        "threshold = THRESHOLD",
        "@recell.task\ndef sum_excess(array, threshold):\n    return int((array - threshold).sum())\n"
        "sums = sum_excess.map(arrays, threshold=threshold)",
        "totals = sums.result()",
    ],
    "rereading tasks": [
        "threshold = THRESHOLD",
        "@recell.task\ndef sum_excess(path, threshold):\n"
        "    return int((xr.load_dataset(path).tas - threshold).sum())\n"
        "sums = sum_excess.map(paths, threshold=threshold)",
        "totals = sums.result()",
    ],
    "xarray": [
        "tas = xr.open_mfdataset(paths, combine='nested', concat_dim='member').tas",
        "doubled = (tas * 2).persist()",
        "threshold = THRESHOLD",
        "sums = (doubled / 2 - threshold).sum('day').astype(int).compute()",
        "totals = sums.values.tolist()",
    ],
    "lazy xarray": [
        "tas = xr.open_mfdataset(paths, combine='nested', concat_dim='member').tas",
        "threshold = THRESHOLD",
        "sums = (tas - threshold).sum('day').astype(int)",
        "totals = sums.compute().values.tolist()",
    ],
}
REPORT = "print('totals', json.dumps(totals))"

LOADER = """
import json, sys, recell
from recell.formats.errors import InputChangedError, SerializationError
for revision in sys.argv[1:]:
    checkpoint = recell.load_checkpoint(revision)
    try:
        sums = checkpoint["sums"]
        sums = sums.result() if hasattr(sums, "result") else sums.values.tolist()
    except (InputChangedError, SerializationError):
        sums = None
    print(json.dumps([checkpoint["totals"], sums]))
"""


class InputFiles:
    """`history` has, for each file, its versions with bounds on the interval in which each was current."""

    def __init__(self, directory):
        self.directory = directory
        directory.mkdir()
        self.history = [[] for _ in range(FILE_COUNT)]
        self.contents = {}
        for index, version in itertools.product(range(FILE_COUNT), range(VERSION_COUNT)):
            values = np.full(DAY_COUNT, self.get_value(index, version), float)
            xr.Dataset({"tas": ("day", values)}).to_netcdf(directory / "template")
            self.contents[index, version] = (directory / "template").read_bytes()
        for index in range(FILE_COUNT):
            self.replace_file(index, 0)

    @staticmethod
    def get_value(index, version):
        return 1000 * index + 100 * version

    def replace_file(self, index, version):
        temporary_path = self.directory.with_name("replacement")
        temporary_path.write_bytes(self.contents[index, version])
        self.history[index].append([version, time.time(), math.inf])
        temporary_path.replace(self.directory / f"{index}.nc")
        if len(self.history[index]) > 1:
            self.history[index][-2][2] = time.time()

    def list_valid_totals(self, index, run):
        return [
            DAY_COUNT * (self.get_value(index, version) - run["threshold"])
            for version, start, end in self.history[index]
            if start <= run["end"] and end >= run["start"]
        ]


def run_edit(project, files, kind, threshold):
    cells = [IMPORTS.replace("DATA", repr(str(files.directory))), *NOTEBOOKS[kind], REPORT]
    cells = [cell.replace("THRESHOLD", str(threshold)) for cell in cells]
    project.notebook_path.write_text(json.dumps(build_notebook(cells)))
    report_path, output_path = (project.log_directory / name for name in ("report.json", "output.ipynb"))
    run = {"kind": kind, "threshold": threshold, "start": time.time()}
    options = ["--name", project.name, "--report", report_path, "-o", output_path]
    process = project.run_command("run", project.notebook_path, *options, exit_code=None)
    run |= {"end": time.time(), "log": process.stderr, "status": process.returncode}
    if process.returncode == 0:
        (output,) = json.loads(output_path.read_text())["cells"][-1]["outputs"]
        run["totals"] = json.loads("".join(output["text"]).removeprefix("totals"))
        run["printed"] = json.loads(process.stdout.rpartition("totals")[2])
        run["revision"] = f"{project.name}@{json.loads(report_path.read_text())['checkpoint']}"
    return run


def record_history(directory, cluster, duration, user_count, seed):
    files, deadline = InputFiles(directory / "data"), time.monotonic() + duration
    projects = [Project(directory / f"user{index}") for index in range(user_count)]
    for project in projects:
        project.environment |= {"RECELL_CLUSTER": str(cluster.cluster_file), "RECELL_HOME": str(project.root)}
    runs = []

    def edit_notebooks(index):
        generator = random.Random(f"{seed} {index}")
        kinds = itertools.islice(itertools.cycle(NOTEBOOKS), index // 2, None)
        while time.monotonic() < deadline:
            runs.append(run_edit(projects[index], files, next(kinds), generator.choice(THRESHOLDS)))

    def replace_inputs():
        generator = random.Random(seed)
        while time.monotonic() < deadline:
            files.replace_file(generator.randrange(FILE_COUNT), generator.randrange(VERSION_COUNT))
            time.sleep(generator.choice([0.05, 0.2, 0.5, 1, 5]))

    def repeat_command(get_arguments):
        while time.monotonic() < deadline:
            if revisions := [run["revision"] for run in runs if "revision" in run]:
                run_recell(*get_arguments(revisions[-1]), env=projects[0].environment)
            time.sleep(1)

    def get_export_arguments(revision):
        return "export", revision, directory / f"{os.urandom(4).hex()}.bundle"

    with ThreadPoolExecutor(user_count + 3) as executor:
        futures = [
            *(executor.submit(edit_notebooks, index) for index in range(user_count)),
            executor.submit(replace_inputs),
            executor.submit(repeat_command, lambda revision: ("gc", "--keep-unused", "0s")),
            executor.submit(repeat_command, get_export_arguments),
        ]
    for future in futures:
        future.result()
    runs += [run_edit(projects[0], files, kind, THRESHOLDS[0]) for kind in NOTEBOOKS]
    return files, projects[0], runs


def list_violations(files, project, runs):
    finished_runs = [run for run in runs if run["status"] == 0]
    lines = project.run_python("-c", LOADER, *(run["revision"] for run in finished_runs)).stdout.splitlines()
    violations = [("failed without a changed input", run) for run in runs[-len(NOTEBOOKS) :] if run["status"]]
    for run, (totals, sums) in zip(finished_runs, map(json.loads, lines), strict=True):
        if any(total not in files.list_valid_totals(index, run) for index, total in enumerate(run["totals"])):
            violations.append(("stale value", run))
        if not run["printed"] == run["totals"] == totals:
            violations.append((f"the checkpoint has totals {totals}", run))
        if sums != totals and (sums is not None or run["kind"] != "lazy xarray"):
            violations.append((f"the checkpoint has sums {sums}", run))
    return violations


def check_replaced_inputs(directory, cluster, duration, user_count, seed):
    """Return the runs, and the violations as pairs of a description and a run."""
    files, project, runs = record_history(directory, cluster, duration, user_count, seed)
    violations = list_violations(files, project, runs)
    cluster.kill_nodes("store-0")
    return runs, violations + list_violations(files, project, runs)


if __name__ == "__main__":
    root = Path(sys.argv[1]).resolve()
    local_cluster = LocalCluster(root / "cluster")
    try:
        local_cluster.start("--stores", 3, "--workers", 2)
        all_runs, found = check_replaced_inputs(root, local_cluster, *map(int, sys.argv[2:]))
    finally:
        local_cluster.destroy()
    (root / "runs.json").write_text(json.dumps(all_runs))
    for description, violating_run in found:
        print(description, json.dumps(violating_run))
    failed_count = sum(bool(run["status"]) for run in all_runs)
    print(f"{len(all_runs)} runs, {failed_count} failed, {len(found)} violations")
    sys.exit(bool(found))

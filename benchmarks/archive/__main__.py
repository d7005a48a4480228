"""Times the first run and the threshold edit of an ensemble archive in DIRECTORY, and checks every answer.

The archive is generated unless DIRECTORY holds one. Workers must see DIRECTORY at the same path. Without
--cluster and --scheduler, both clusters start on this machine. The systems alternate. A first run needs a
cluster that has not seen the archive.
"""

import argparse
import contextlib
import random
from pathlib import Path

from benchmarks.archive.data import LAYOUTS, Archive
from benchmarks.archive.workloads import Run, Workload
from benchmarks.harness import drop_inode_cache, print_record, start_cluster, summarize_samples


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--layout", choices=LAYOUTS, default="netcdf")
    parser.add_argument("--members", type=int, default=60)
    parser.add_argument("--years", type=int, default=40)
    parser.add_argument("--grid", type=int, nargs=2, default=(48, 96), metavar=("LATITUDES", "LONGITUDES"))
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument(
        "--generate-shard", type=int, nargs=2, metavar=("INDEX", "COUNT"), help="write this part and exit"
    )
    interfaces = ("xarray", "tasks", "dask")
    parser.add_argument("--interfaces", nargs="+", choices=(*interfaces, "kernel"), default=interfaces)
    parser.add_argument(
        "--first-runs", type=int, choices=(0, 1), default=1, help="0 continues from an earlier command"
    )
    parser.add_argument("--edits", type=int, default=3)
    parser.add_argument("--cluster", help="recell cluster file")
    parser.add_argument("--scheduler", help="URL of the peer's Dask scheduler")
    parser.add_argument("--baseline", nargs=2, metavar=("PYTHON", "CLUSTER"), help="another recell version")
    parser.add_argument("--workers", type=int, default=12, help="of each cluster that starts on this machine")
    parser.add_argument("--drop-caches", action="store_true", help="empty the inode cache before each run")
    return parser.parse_args()


def create_workloads(
    archive: Archive, options: argparse.Namespace, stack: contextlib.ExitStack
) -> list[Workload]:
    workloads = []
    cluster, scheduler = options.cluster, options.scheduler
    for interface in options.interfaces:
        if interface == "dask":
            if not scheduler:
                from distributed import LocalCluster

                peer = LocalCluster(n_workers=options.workers, threads_per_worker=1, dashboard_address=None)
                scheduler = stack.enter_context(peer).scheduler_address
            workloads.append(Workload(archive, interface, interface, scheduler))
        elif interface != "tasks" or archive.layout != "zarr":
            cluster = (
                cluster or stack.enter_context(start_cluster(3, options.workers)) / "cluster/cluster.toml"
            )
            workloads.append(Workload(archive, interface, interface, str(cluster)))
            if options.baseline:
                python, baseline_cluster = options.baseline
                workloads.append(
                    Workload(archive, f"baseline-{interface}", interface, baseline_cluster, python)
                )
    return workloads


def print_run(scenario: str, workload: Workload, run: Run) -> None:
    cells = run.report.get("cells", [])
    print_record(
        scenario,
        system=workload.name,
        wall_s=round(run.seconds, 2),
        **({"start": run.report["start"]} if run.report else {}),
        cell_s=[round(cell["wall_s"], 2) for cell in cells],
        executed=sum(cell["tasks"]["executed"] for cell in cells),
    )


def main() -> None:
    options = parse_options()
    archive = Archive(
        options.directory, options.layout, options.members, options.years, options.grid, options.seed
    )
    if options.generate_shard:
        archive.generate(*options.generate_shard)
        return
    if not (options.directory / "archive.json").exists():
        archive.generate()
    with contextlib.ExitStack() as stack:
        workloads = create_workloads(Archive.load(options.directory), options, stack)
        scenarios = [
            ("first_run", Workload.run_first, options.first_runs),
            ("edit", Workload.run_edit, options.edits),
        ]
        for scenario, run_scenario, repeat_count in scenarios:
            samples = {}
            for workload in workloads * repeat_count:
                if options.drop_caches:
                    drop_inode_cache()
                run = run_scenario(workload)
                print_run(scenario, workload, run)
                samples.setdefault(workload.name, []).append(run.seconds)
            for name, seconds in samples.items():
                print_record(f"{scenario}_summary", system=name, wall_s=summarize_samples(seconds))


if __name__ == "__main__":
    main()

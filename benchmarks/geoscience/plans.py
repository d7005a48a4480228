"""Prints what the first run of each workload would save, by layer, without running a task.

    python -m benchmarks.geoscience.plans vorticity rechunk --scale 1

Sizes are the planner's uncompressed estimates. The inputs are files without data.
"""

import argparse
import ast
import contextlib
import tempfile
import warnings
from collections import Counter
from pathlib import Path

import dask.array
import numpy as np
import xarray as xr
from dask.core import flatten
from dask.utils import key_split

from benchmarks.geoscience.datasets import create_dataset
from benchmarks.geoscience.workloads import WORKLOADS, Workload, build_cells
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.graph.translation import translate_source
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.saved_nodes import plan_graph, propagate_local_nodes
from recell.client.dask.planning.separate_reads import separate_reads


def write_empty_dataset(name: str, directory: Path, scale: float, chunk_divisor: int) -> None:
    dataset = create_dataset(name, scale, chunk_divisor)
    if name != "daily_netcdf":
        dataset.to_zarr(directory, compute=False)
        return
    directory.mkdir()
    for year in np.unique(dataset.time.dt.year):
        dataset.sel(time=str(year)).to_netcdf(directory / f"{year}.nc", compute=False)


def list_arrays(value: object) -> list[dask.array.Array]:
    variables = value.variables.values() if isinstance(value, xr.Dataset) else [value]
    items = [item.data if isinstance(item, xr.DataArray | xr.Variable) else item for item in variables]
    return [item for item in items if isinstance(item, dask.array.Array)]


def print_plan(workload: Workload, chunk_divisor: int) -> None:
    first_cell, *cells, _ = build_cells(workload, workload.thresholds[0], chunk_divisor)
    namespace: dict = {}
    variables = {}
    for cell in [first_cell.replace("client = Client()", ""), *cells, workload.analysis]:
        used_names = namespace.keys() & {
            node.id for node in ast.walk(ast.parse(cell)) if isinstance(node, ast.Name)
        }
        variables |= {array.name: name for name in used_names for array in list_arrays(namespace[name])}
        exec(cell, namespace)
    result = namespace["result"].data
    source = GraphSource(result.dask)
    source.variable_names = set(variables)
    graph = translate_source(source, list(flatten(result.__dask_keys__())), lambda window: False)
    propagate_local_nodes(graph)
    separate_reads(graph)
    tasks = group_saved_nodes(graph, plan_graph(graph))
    sizes, block_counts, task_counts = Counter(), Counter(), Counter()
    for nodes in tasks:
        for node in nodes:
            layer = node.key[0] if type(node.key) is tuple else str(node.key)
            name = variables.get(layer) or key_split(layer)
            role = "variable" if node.is_variable else node.kind.name.lower()
            label = f"{name[:32]} ({role}{', transient' * getattr(node, 'is_transient', False)})"
            sizes[label] += node.size
            block_counts[label] += 1
            task_counts[label] += node is nodes[0]
    print(f"  {len(graph.nodes)} nodes; intermediate has {namespace['intermediate'].nbytes / 1e6:.0f} MB")
    for label, size in sizes.items():
        print(
            f"  {label:56} {size / 1e6:7.0f} MB {block_counts[label]:6} blocks {task_counts[label]:5} tasks"
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workloads", nargs="*", metavar="WORKLOAD", help="default: all that write no file")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--chunk-divisor", type=int, default=1)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as root:
        for name in options.workloads or [name for name, item in WORKLOADS.items() if not item.reopen]:
            directory = Path(root, WORKLOADS[name].dataset)
            if not directory.exists():
                (directory / "project").mkdir(parents=True)
                write_empty_dataset(directory.name, directory / "input", options.scale, options.chunk_divisor)
            print(name, flush=True)
            with contextlib.chdir(directory / "project"):
                print_plan(WORKLOADS[name], options.chunk_divisor)


if __name__ == "__main__":
    main()

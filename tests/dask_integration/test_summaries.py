"""A graph stops at saved blocks, and behaves as if it had looked up every task above them."""

import dask
import dask.array as da
import numpy as np
import pytest

from recell.client.dask.layers.packing import find_segments
from recell.client.dask.submission import Submission
from recell.client.dask.summaries.index import load_summaries
from recell.fingerprint.variables import serialize_variables
from recell.formats.entry import EntryKind, make_key
from tests.support.dask_workloads import (
    IMPORTS,
    OPEN_NETCDF,
    build_analysis,
    count_executed_tasks,
    write_netcdf_files,
)

# Logs the label `read` for each READ step that a graph translates.
COUNT_READS = """
from recell.client.dask.graph import translation
def create_node(*arguments, original=translation.create_node):
    node = original(*arguments)
    if node.kind.name == "READ":
        COUNT("read")
    return node
translation.create_node = create_node
from recell.__main__ import main
main()
"""


def count_translated_reads(project, cells):
    project.write_notebook(cells)
    script_path = project.write_file("count_reads.py", COUNT_READS)
    project.run_python(script_path, "run", project.notebook_path, "--name", project.name)
    return project.take_counts()[1]


def test_edit_translates_only_blocks_whose_tasks_are_gone(project):
    write_netcdf_files(project.directory)
    assert count_translated_reads(project, build_analysis(OPEN_NETCDF, 0.5)) == {"read": 4, "smooth": 4}
    assert count_translated_reads(project, build_analysis(OPEN_NETCDF, 0.6)) == {}
    project.run_command("invalidate", project.name, "--cell", "5")
    assert count_translated_reads(project, build_analysis(OPEN_NETCDF, 0.7)) == {"read": 4, "smooth": 4}


def test_summary_and_its_tasks_survive_gc_through_the_edit_alone(project, create_cluster):
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=2).cluster_file)
    write_netcdf_files(project.directory)
    for threshold in (0.5, 0.6):
        project.run(build_analysis(OPEN_NETCDF, threshold))
    project.run_command("prune", project.name, "--keep", "1")
    project.run_command("gc", "--keep-unused", "0s")
    write_netcdf_files(project.directory, [2002], seed=1)
    assert count_translated_reads(project, build_analysis(OPEN_NETCDF, 0.6)) == {"read": 1, "smooth": 1}
    assert count_translated_reads(project, build_analysis(OPEN_NETCDF, 0.7)) == {}
    project.check(executed=[])
    project.run_command("fsck")


def test_slices_extend_one_summary_whose_key_keeps_few_entries(session, monkeypatch):
    array = da.arange(6, chunks=1).map_blocks(np.unique, meta=np.zeros(0, int))
    serialize_variables({"array": array}, {"__name__": "__main__"})
    assert [array[index].compute() for index in range(6)] == list(range(6))
    (summary,) = load_summaries(find_segments(array.dask, [array.name]), emulates_threads=True)
    assert len(summary.tables) == 6
    assert len(session.store.lookup([make_key(EntryKind.TASK, summary.fingerprint)])[0]) <= 2
    monkeypatch.setattr(Submission, "_submit_stages", lambda self: self._builder.stages and pytest.fail())
    assert dask.compute(array)[0].tolist() == list(range(6))


def test_colleagues_copy_restores_files_that_were_opened_in_parallel(project):
    write_netcdf_files(project.directory)
    open_cell = 'dataset = xr.open_mfdataset("data/*.nc", parallel=True)'
    project.run(build_analysis(open_cell))
    cells = [*build_analysis(open_cell, 0.7)[:4], "print(int((smoothed[12:36] > threshold).sum()))"]
    edited = project.copy_for_colleague().run(cells)
    assert (edited.executed, edited.counts, count_executed_tasks(edited)) == ([4, 5], {}, 1)


def test_slice_replays_and_depends_on_its_own_tasks_only(project):
    definition = """
def read_number(block):
    print("reading", block[0])
    return np.array([float(open(f"{block[0]}.txt").read())])
numbers = da.arange(3, chunks=1).map_blocks(read_number, meta=np.zeros(0))
"""
    for index in range(3):
        project.write_file(f"{index}.txt", str(index))
    project.run([IMPORTS, definition, "total = numbers.sum().compute()"])
    cells = [IMPORTS, definition, "print(numbers[1].compute())"]
    project.check(cells, executed=[3])
    project.write_file("2.txt", "20")
    project.check(cells, executed=[])
    project.write_file("1.txt", "10")
    project.check(cells, executed=[3])


def test_block_computed_from_a_summary_depends_on_the_tasks_behind_that(project):
    definition = """
def read_number(block):
    return np.array([float(open(f"{block[0]}.txt").read())])
numbers = da.arange(3, chunks=1).map_blocks(read_number, meta=np.zeros(0))
"""
    for index in range(3):
        project.write_file(f"{index}.txt", str(index))
    cells = [
        *(IMPORTS, definition, "total = numbers.sum().compute()"),
        "doubled = numbers.map_blocks(lambda block: np.unique(2 * block), meta=np.zeros(0))",
        "print(doubled.compute())",
    ]
    project.check(cells, executed=[1, 2, 3, 4, 5])
    project.write_file("1.txt", "10")
    project.check(cells, executed=[3, 5])

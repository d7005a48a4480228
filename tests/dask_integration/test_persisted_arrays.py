"""Arrays that were persisted from equal graphs have blocks of their own, as under Dask's threads."""

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project

DEFINITIONS = """
import dask.array as da, numpy as np
def increment(block):
    block[:] += 1
    return block * 2
lazy = da.arange(4.0, chunks=2) * 2
"""
FIRST, SECOND = "first = lazy.persist()", "second = lazy.persist()"
MUTATION = "first.map_blocks(increment, meta=np.zeros(0)).compute();"
READER = "print(first.compute(), second.compute(), (second + 1).compute(scheduler='sync'))"


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize(
    "cells",
    [
        [FIRST, SECOND, MUTATION],
        [FIRST, MUTATION, SECOND],
        [f"{FIRST}\n{SECOND}", MUTATION],
        [FIRST, "second = first", FIRST, MUTATION],
        [FIRST, "second = first.persist()", MUTATION],
        [FIRST, "second = first[::-1].persist()", MUTATION],
        [FIRST, "second = first[None].T.persist()[1:].persist()", MUTATION],
        [FIRST, "second = da.concatenate([first[::-1], first + 1, first[[3, 0]]]).persist()", MUTATION],
        [FIRST, "view = first[None].T", "view.compute();", "second = view.persist()", MUTATION],
        [SECOND, "first = second[:0:-1].persist()", MUTATION],
        [
            FIRST,
            "second = first[::-1].persist()",
            "results = [x.map_blocks(increment, meta=np.zeros(0)) for x in (first, second)]",
            "da.compute(*results, num_workers=1);",
        ],
    ],
)
def test_modification_reaches_only_the_arrays_that_hold_the_block(project, cells):
    project.check([DEFINITIONS, *cells, READER])
    project.check([DEFINITIONS, *cells, READER + ";"])


def test_saved_array_stays_apart_from_an_equal_one_that_is_inserted_above_it(project):
    project.run([DEFINITIONS, SECOND])
    project.check([DEFINITIONS, "other = (lazy + 1).persist()", SECOND], executed=[2])
    project.check([DEFINITIONS, FIRST, SECOND, MUTATION, READER])


def test_running_a_cell_again_restores_its_array(project):
    with open_kernel(project) as kernel:
        for _ in range(3):
            executions = run_cells(kernel, project, [DEFINITIONS, FIRST, SECOND, READER])
    assert [item.status for item in executions] == ["restored"] * 4
    assert project.take_counts()[0] == [1, 2, 3, 4]


def test_checkpoint_does_not_give_the_original_of_a_modified_array(project):
    project.run([DEFINITIONS, FIRST, MUTATION])
    program = f"import recell; recell.load_checkpoint({project.name!r})['first']"
    assert "has modified persisted Dask blocks" in project.run_python("-c", program, exit_code=1).stderr


@pytest.mark.parametrize("statement", ["part['y'] = part.x + 1", "part.loc[:, 'x'] += 1"])
@pytest.mark.parametrize("operand", ["first", "first[['x']]", "first[first.x > 2]"])
def test_modified_partition_stays_in_its_persisted_dataframe(project, operand, statement):
    pytest.importorskip("dask.dataframe")
    cells = [
        "import dask.dataframe as dd, pandas as pd\n"
        "lazy = dd.from_pandas(pd.DataFrame({'x': range(4), 'z': 1}), 2) * 2",
        FIRST,
        SECOND,
        f"def modify(part):\n    {statement}\n    return part\n"
        f"print({operand}.map_partitions(modify).compute())",
    ]
    for reader in ("print(first.compute(), second.compute())", "print(second.compute(), first.compute())"):
        project.check([*cells, reader])


def test_restored_dataset_persists_views_beside_computed_variables(project):
    dataset = (
        "import xarray as xr\n"
        "data = xr.Dataset({'a': ('x', first), 'b': ('x', -first)}).isel(x=slice(1, None)).expand_dims('y')"
    )
    cells = [DEFINITIONS, FIRST, dataset, "data.compute();"]
    project.run(cells)
    cells += [
        "second = data.persist()",
        "print(second.sum().compute(), second.a.data.compute(scheduler='sync'))",
    ]
    project.check(cells)
    project.check([*cells, MUTATION, "print(second.compute(), second.sum().compute())"])

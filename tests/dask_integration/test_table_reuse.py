"""Dataframes and bags over files reuse their tasks in another process and another directory."""

import numpy as np
import pandas as pd
import pytest

from tests.support.dask_workloads import count_executed_tasks

IMPORTS = "import dask.bag as db, dask.dataframe as dd"


@pytest.fixture(autouse=True)
def write_tables(project):
    (project.directory / "data").mkdir()
    for index in range(3):
        table = pd.DataFrame({"station": np.arange(500) % 7, "rain": np.random.default_rng().random(500)})
        table.to_csv(project.directory / "data" / f"{index}.csv")
        table.to_parquet(project.directory / "data" / f"{index}.parquet")


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_colleague_reuses_a_shuffle_until_a_file_differs(project, file_format):
    cells = [
        IMPORTS,
        f'table = dd.read_{file_format}("data/*.{file_format}")',
        'print(table.set_index("rain").station.diff().abs().sum().compute())',
    ]
    assert count_executed_tasks(project.check(cells))
    colleague = project.copy_for_colleague()
    for path in colleague.directory.rglob("*"):
        path.touch()
    assert colleague.run().executed == []
    colleague.check(
        [*cells, "print(len(table), table[table.station > 3].rain.max().compute())"], executed=[4]
    )
    assert count_executed_tasks(colleague.run([*cells[:2], f"{cells[2]}; unused = 1"])) == 0
    assert count_executed_tasks(colleague.run([f"{cell}; unused = 2" for cell in cells])) == 0
    path = colleague.directory / "data" / f"1.{file_format}"
    path.write_bytes(path.with_stem("2").read_bytes())
    assert count_executed_tasks(colleague.check(cells))


@pytest.mark.parametrize(
    "paths",
    [
        'db.read_text("data/*.csv", include_path=True).map(lambda pair: len(pair[1]))',
        'dd.read_csv("data/*.csv", include_path_column=True).path.astype(str).str.len()',
    ],
)
def test_result_that_uses_the_paths_is_not_shared_with_a_colleague(project, paths):
    project.run([IMPORTS, f"print({paths}.max().compute())"])
    colleague = project.copy_for_colleague()
    assert colleague.run().texts[1] == f"{len(str(colleague.directory / 'data/0.csv'))}\n"

"""Dataframes and bags over files reuse their tasks in another process and another directory."""

import numpy as np
import pandas as pd
import pytest

from tests.dask_integration.test_bound_inputs import import_for_partner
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


@pytest.mark.parametrize(
    "statement",
    [
        "print(table[table.index.to_series() > {threshold}].station.sum().compute())",
        "print((table.station / 7 > {threshold}).sum().compute())",
        pytest.param(
            "print(table[table.station / 7 > {threshold}].station.sum().compute())",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="listed in docs/known-issues.md"
            ),
        ),
    ],
    ids=["index_filter", "comparison", "column_filter"],
)
def test_edit_of_a_threshold_reuses_the_shuffle_before_it(project, statement):
    cells = [
        IMPORTS,
        'table = dd.read_parquet("data/*.parquet").repartition(npartitions=6).set_index("rain")',
    ]
    assert count_executed_tasks(project.check([*cells, statement.format(threshold=0.3)])) > 12
    assert count_executed_tasks(project.check([*cells, statement.format(threshold=0.5)])) <= 7


@pytest.mark.parametrize("sort_method", ["set_index", "sort_values"])
def test_filter_after_a_sort_leaves_no_empty_partition_and_excludes_null_keys(project, sort_method):
    """With an empty partition, Dask's `max` of integers is a float. Dask cannot sort null strings."""
    setup = """import numpy as np, pandas as pd
day = np.arange(120) * 7 % 120
frame = pd.DataFrame({"day": day, "age": day, "serial": 2**60 + day, "name": [f"n{item}" for item in day]})
table = dd.from_pandas(frame.assign(name=frame.name.where(day > 90)), npartitions=4)"""
    cells = [
        f"ordered = table.{sort_method}({key!r})\nprint(ordered[ordered.age > 90].serial.max().compute())"
        for key in ("day", "name")
    ]
    assert project.run([IMPORTS, setup, *cells]).texts[2:] == [f"{2**60 + 119}\n"] * 2


def test_filter_moves_before_a_shuffle_if_later_steps_depend_on_the_partitions(project):
    project.check(
        [
            IMPORTS,
            'table = dd.read_parquet("data/*.parquet")',
            'table = table.assign(key=table.rain).set_index("key")',
            "wet = table[table.rain > 0.9]",
            "print(wet.head(3), round(wet.rain.rolling(3).mean().sum().compute(), 6))",
        ]
    )


def test_partner_without_the_inputs_edits_a_threshold_after_a_shuffle(project, create_cluster):
    cells = [IMPORTS, 'table = dd.read_parquet("data/*.parquet").set_index("rain")']
    project.run([*cells, "print((table.station > 2).sum().compute())"])
    partner = import_for_partner(project, create_cluster)
    assert not (partner.directory / "data").exists()
    assert partner.run([*cells, "print((table.station > 3).sum().compute())"]).texts[2] == "639\n"
    # Dask moves this filter before the shuffle, which then needs the files.
    result = partner.run([*cells, "print(table[table.station > 3].station.sum().compute())"], exit_code=1)
    assert ".parquet" in result.process.stderr

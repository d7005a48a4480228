"""Loading a Dask dataframe does not call the user's functions to infer its columns."""


def test_columns_do_not_follow_a_rebound_global(project):
    cells = [
        "import dask.dataframe as dd, pandas as pd\nthreshold = 30\n"
        "def flag(part):\n    return part.assign(**{f'above_{threshold}': part.t > threshold})",
        "flagged = dd.from_pandas(pd.DataFrame({'t': [29, 31, 36]}), 2).map_partitions(flag)",
        "threshold = 35",
    ]
    project.run(cells)
    result = project.run([*cells, "print(*flagged.columns)"])
    assert (result.texts[-1], result.statuses[1]) == ("t above_30\n", "restored")


def test_group_loads_before_the_globals_of_its_functions(project):
    project.write_file("data.csv", "value\n" + "".join(f"{index}.0\n" for index in range(8)))
    cells = [
        "import dask.dataframe as dd\nfactor = 3\n"
        "def scale(part):\n    return part.assign(scaled=part.value * factor)",
        "records = dd.read_csv('data.csv')",
        "selected = records[records.value > 3]",
        "scaled = records.map_partitions(scale)",
        "smoothed = records.value.map_overlap(lambda series: series.rolling(3).sum(), 2, 0)",
    ]
    for reduction, expected in (("sum", "22.0\n"), ("max", "7.0\n")):
        assert project.run([*cells, f"print(selected.value.{reduction}().compute())"]).texts[-1] == expected


def test_collections_keep_assigned_attributes(project):
    cells = [
        "import dask.array as da, dask.bag as db, dask.dataframe as dd, pandas as pd",
        "array, bag, series = da.ones(2), db.range(2, 1), dd.from_pandas(pd.Series(['a']))",
        "array.units = bag.units = series.units = 'K'",
    ]
    project.run(cells)
    result = project.run([*cells, "print(array.units, bag.units, series.units, bag.sum().compute())"])
    assert (result.texts[3], result.executed) == ("K K K 1\n", [4])

"""An edit below Dask dataframe cells fails with `KeyError: 'records'`.

Trigger: `map_partitions` without `meta` applies a function that reads a global, and another cell applies a lambda
with `map_overlap`. The first run succeeds. After an edit of the last cell, which uses a third variable derived
from the same CSV file, `recell run` fails with KeyError. The control passes `meta`.

Cause: `client/dask/internals.py:reduce_expression` drops the expression's cached `_meta`, so loading calls the
user's function again. The variables are saved as one group, and the function's global is not loaded yet, so
loading raises NameError. The KeyError follows from the replay that is meant to rebuild the group.
"""

from harness import run_case


def create_cells(is_control, reduction):
    options = ", meta=dict(value=float, scaled=float)" if is_control else ""
    return [
        """
        import dask.dataframe as dd
        factor = 3

        def scale_partition(partition):
            return partition.assign(scaled=partition.value * factor)
        """,
        "records = dd.read_csv('data.csv')",
        "selected = records[records.value > 3]",
        f"scaled = records.map_partitions(scale_partition{options})",
        "smoothed = records.value.map_overlap(lambda series: series.rolling(3).sum(), 2, 0)",
        f"print('RESULT', selected.value.{reduction}().compute())",
    ]


def run_scenario(project, is_control):
    project.write_inputs("pd.DataFrame(dict(value=np.arange(8.0))).to_csv('data.csv', index=False)")
    expected, actual = [], []
    for reduction in ("sum", "max", "max"):
        expected += project.run_plain(create_cells(is_control, reduction))
        actual += project.run_notebook(create_cells(is_control, reduction))
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)

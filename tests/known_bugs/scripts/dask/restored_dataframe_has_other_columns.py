"""A restored Dask dataframe has other columns than the one that was saved.

Trigger: `map_partitions` without `meta` applies a function that names its column after a global. A later cell
rebinds that global, and an edit of the last cell restores the dataframe. Its column is now `above_35`; in the
first run and in plain Dask it is `above_30`. The control does not rebind the global.

Cause: `client/dask/internals.py:reduce_expression` drops the expression's cached `_meta`, so loading infers it
again by calling the user's function with the present globals.
"""

from harness import run_case


def create_cells(is_control, label):
    return [
        """
        import dask.dataframe as dd
        threshold = 30

        def flag_partition(partition):
            return partition.assign(**{f'above_{threshold}': partition.t > threshold})
        """,
        "flagged = dd.from_pandas(pd.DataFrame(dict(t=[29, 31, 36])), 2).map_partitions(flag_partition)",
        "pass" if is_control else "threshold = 35",
        f"print('RESULT {label}', flagged.columns.tolist())",
    ]


def run_scenario(project, is_control):
    expected, actual = [], []
    for label in ("first", "edited"):
        expected += project.run_plain(create_cells(is_control, label))
        actual += project.run_notebook(create_cells(is_control, label))
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)

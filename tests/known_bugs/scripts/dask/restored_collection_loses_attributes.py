"""A restored Dask dataframe or bag lacks the attributes that the notebook gave it.

Trigger: a cell sets `table.attrs = {'scale': 10}` on a Dask dataframe. After an edit of a later cell, the attribute is
absent, and that cell uses its default. The control has no edit.

Cause (inferred): Dask's own pickles of these collections omit the instance dictionary, and recell saves them with no
reducer or comparison that notices the omission.
"""

from harness import run_case


def run_scenario(project, is_control):
    expected, actual = [], []
    for offset in (0, 0 if is_control else 1):
        cells = [
            """
            import dask.dataframe as dd
            table = dd.from_pandas(pd.DataFrame({'rain': [1, 2]}), npartitions=1)
            table.attrs = {'scale': 10}
            """,
            f"print('RESULT', getattr(table, 'attrs', {{}}).get('scale', 1) + {offset})",
        ]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)

"""A selection from `set_index(...)` is restored after an input CSV file changed.

Trigger: cell 4 prints the divisions of `set_index` over two CSV files, and cell 5 selects rows by that index. One
digit of the second file is then corrected. Cell 4 executes, but cell 5 is restored with the old rows. The
control omits cell 4.

Cause: cell 4 leaves the divisions, and the finding that the files are already in order, in Dask's
`divisions_lru`. Cell 5 uses them and reads only the first file. `libraries/known_caches.py` lists `divisions_lru`
(and the Parquet caches) as having no effect on results, so cell 5 does not depend on the second file.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    project.write_inputs("pd.DataFrame(dict(year=range(1950, 1975))).to_csv('part-0.csv')")
    cells = [
        "import dask.dataframe as dd",
        "records = dd.read_csv('part-*.csv')",
        "pass" if is_control else "print(records.set_index('year').divisions)",
        "print('RESULT early years', records.set_index('year').loc[:1951].compute().index.tolist())",
    ]
    expected, actual = [], []
    for last_year in (1999, 1899):
        project.write_inputs(
            f"pd.DataFrame(dict(year=[*range(1975, 1999), {last_year}])).to_csv('part-1.csv')"
        )
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


run_in(DaskProject, run_scenario, IS_CONTROL)

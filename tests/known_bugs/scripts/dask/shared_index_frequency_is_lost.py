"""`series.index.freq = 'D'` is not saved for another series with the same time index.

Trigger: `anomaly = rain - rain.mean()`, then a cell sets `rain.index.freq`, which also sets that of `anomaly`. After an
edit of a later cell, the restored `anomaly` has no frequency. The control has no edit.

Cause: the two Index objects are views of one DatetimeArray, which holds `freq`. `_reduce_index` in
fingerprint/adapters/pandas.py treats that array as private, so the cell is recorded as changing only `rain`.
"""

from harness import run_case


def run_scenario(project, is_control):
    expected, actual = [], []
    for label in ("first", "first" if is_control else "second"):
        cells = [
            """
            rain = pd.Series([1, 2, 3], pd.to_datetime(['2000-01-01', '2000-01-02', '2000-01-03']))
            anomaly = rain - rain.mean()
            """,
            "rain.index.freq = 'D'",
            f"print('RESULT {label}', anomaly.index.freq)",
        ]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)

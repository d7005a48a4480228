"""Computations with the date that recell does not record as inputs."""

import pytest

from tests.support.dates import set_local_date
from tests.support.notebooks import Project

pytestmark = pytest.mark.usefixtures("cluster")


def run_on_two_days(tmp_path, sources):
    project, results = Project(tmp_path), []
    for is_next_day in (False, True):
        set_local_date(project, is_next_day=is_next_day)
        results.append(project.run(["import datetime, time\nimport numpy as np", *sources]))
    return results


@pytest.mark.parametrize(
    "sources",
    [
        ["now = time.time()", "print(datetime.date.fromtimestamp(now))"],
        ["print(np.array(['today'], dtype='datetime64[D]') - 1)"],
    ],
    ids=["converted in another cell", "array"],
)
def test_cell_that_computes_with_the_date_is_not_stale(tmp_path, request, sources):
    first, second = run_on_two_days(tmp_path, sources)
    request.applymarker(pytest.mark.xfail(strict=True, reason="the reading is not recorded as an input"))
    assert second.texts[-1] != first.texts[-1]

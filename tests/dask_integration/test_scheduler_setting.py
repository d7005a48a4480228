"""A restored cell keeps its choice of Dask's scheduler."""

import pytest

from tests.support.notebooks import Project

IMPORTS = "import dask, dask.threaded, recell\nfrom dask.distributed import Client\nclient = Client()"
APPEND = (
    "years = []\ndef add_year(year):\n    years.append(year)\n"
    "dask.delayed(add_year)(1990).compute()\nprint(years)"
)


@pytest.mark.parametrize("scheduler", ["'synchronous'", "dask.threaded.get"])
def test_edited_cell_uses_the_restored_scheduler(cluster, tmp_path, scheduler):
    project, setup = Project(tmp_path), [IMPORTS, f"dask.config.set(scheduler={scheduler});"]
    project.run([*setup, APPEND])
    result = project.run([*setup, f"{APPEND}\nis_edited = True"])
    assert (result.executed, result.texts[-1]) == ([3], "[1990]\n")


def test_scheduler_edit_executes_only_its_readers(cluster, tmp_path):
    project = Project(tmp_path)
    task = "print(recell.task(lambda: dask.config.get('scheduler', None) == 'sync').submit().result())"
    for name in ("sync", "threads"):
        setting = f"dask.config.set(scheduler={name!r});"
        result = project.run(["import dask, recell", setting, task, "print(dask.config.get('scheduler'))"])
    assert (result.executed, result.texts[2:]) == ([2, 4], ["False\n", "threads\n"])


def test_temporary_scheduler_is_not_restored(cluster, tmp_path):
    project = Project(tmp_path)
    setup = ["import dask", "with dask.config.set(scheduler='sync'):\n    dask.delayed(abs)(1).compute()"]
    project.run(setup)
    result = project.run([*setup, "print(dask.config.get('scheduler'))"])
    assert (result.executed, result.texts[-1]) == ([3], "recell.dask_get\n")
    result = project.run([setup[0], setup[1].replace("(1)", "(2)"), "print(dask.config.get('scheduler'))"])
    assert result.executed == [2]


def test_edited_cell_uses_the_configured_pool(cluster, tmp_path):
    project = Project(tmp_path)
    setup = [
        "import dask, threading\nfrom concurrent.futures import ThreadPoolExecutor",
        "dask.config.set(pool=ThreadPoolExecutor(1, 'configured'));",
    ]
    reader = "print(dask.delayed(lambda: threading.current_thread().name)().compute(scheduler='threads'))"
    assert project.run([*setup, reader]).texts[-1] == "configured_0\n"
    result = project.run([*setup, f"{reader}\nis_edited = True"])
    assert result.texts[-1] == "configured_0\n"
    setup[1] = setup[1].replace("configured", "edited")
    assert project.run([*setup, f"{reader}\nis_edited = True"]).texts[-1] == "edited_0\n"


def test_pool_setting_keeps_the_reuse_of_later_cells(cluster, tmp_path):
    project = Project(tmp_path)
    setup = [
        "import dask, dask.array\nfrom concurrent.futures import ThreadPoolExecutor",
        "dask.config.set(pool=ThreadPoolExecutor(2));",
        "total = int(dask.array.arange(10, chunks=5).sum().compute())",
    ]
    for threshold, expected in [(40, "True\n"), (50, "False\n")]:
        result = project.run([*setup, f"print(total > {threshold})"])
        assert result.texts[-1] == expected
    assert result.executed == [2, 4]


@pytest.mark.parametrize(
    ("setting", "reader", "executed", "expected"),
    [
        ("dask.config.set(scheduler='sync');", "", [2], "sync\n"),
        ("with dask.config.set(scheduler='sync'): pass", "", [2, 3, 4], "processes\n"),
        ("setter = dask.config.set(scheduler='sync')", "with setter: pass\n", [2, 3, 4], "processes\n"),
        ("dask.config.set(scheduler=dask.config.get('scheduler'));", "", [2, 3, 4], "processes\n"),
    ],
)
def test_replaced_scheduler_is_an_input_only_if_used(cluster, tmp_path, setting, reader, executed, expected):
    project = Project(tmp_path)
    cells = [
        f"{setting}\nname = dask.config.get('scheduler')",
        f"{reader}print(dask.config.get('scheduler'))",
    ]
    for name in ("threads", "processes"):
        result = project.run(["import dask", f"dask.config.set(scheduler={name!r});", *cells])
    assert (result.executed, result.texts[-1]) == (executed, expected)

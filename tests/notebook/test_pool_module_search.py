"""The search for modules by a pool's processes depends only on the names that a module can have."""

import pytest

from tests.support.notebooks import Project


@pytest.mark.parametrize(
    ("expression", "file_name", "executed"),
    [
        ("1 + 1", "days.csv", []),
        ("bool(__import__('importlib.util').util.find_spec('plugin'))", "plugin.py", [1]),
        ("bool(__import__('importlib.util').util.find_spec('plugin'))", "plugin/__init__.py", [1]),
        ("'days.csv' in __import__('os').listdir()", "days.csv", [1]),
    ],
)
def test_new_file_reruns_only_a_pool_that_can_see_it(cluster, tmp_path, expression, file_name, executed):
    pytest.importorskip("joblib")
    project = Project(tmp_path)
    call = f"joblib.delayed(eval)({expression!r}, {{}})"
    project.run([f"import joblib\nprint(joblib.Parallel(n_jobs=2)([{call}] * 2))"])
    project.write_file(file_name, "")
    project.check(executed=executed)


SEARCHES = """import importlib.metadata, importlib.util, os
def search(lists_directory):
    entries = os.scandir() if lists_directory else ()
    importlib.invalidate_caches()
    versions = [item.version for item in importlib.metadata.distributions(name="plugin")]
    names = [item.name for item in entries if "days" in item.name]
    return bool(importlib.util.find_spec("plugin")), versions, names
"""
POOLS = {
    "joblib": "import joblib\nprint(joblib.Parallel(n_jobs=2)([joblib.delayed(searches.search)({})] * 2))",
    "forkserver": """import multiprocessing
with multiprocessing.get_context("forkserver").Pool(1) as pool:
    print(pool.map(searches.search, [{}]))
del pool""",
}


@pytest.mark.parametrize(
    ("pool", "lists_directory", "file_name", "executed"),
    [
        ("joblib", False, "days.csv", []),
        ("forkserver", False, "days.csv", []),
        ("forkserver", True, "days.csv", [2]),
        ("forkserver", False, "plugin.py", [2]),
        ("forkserver", False, "plugin-1.dist-info/METADATA", [2]),
    ],
)
def test_later_searches_of_a_pool_see_only_modules(
    cluster, tmp_path, pool, lists_directory, file_name, executed
):
    if pool == "joblib":
        pytest.importorskip("joblib")
    project = Project(tmp_path)
    project.write_file("searches.py", SEARCHES)
    # Creating this would make a process that is still starting list the directory again.
    (project.directory / "__pycache__").mkdir()
    project.run(["import searches", POOLS[pool].format(lists_directory)])
    project.write_file(file_name, "Name: plugin\nVersion: 1\n")
    project.check(executed=executed)

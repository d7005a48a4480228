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

"""A task gets the options of a library whose deferred import is first needed by the task's own globals."""

import pytest

from tests.support.notebooks import Project


@pytest.mark.parametrize(
    ("setting", "expected"), [("", "9.0\n"), ("matplotlib.rcParams['lines.linewidth'] = 4", "4.0\n")]
)
def test_first_task_after_a_restored_import_gets_the_options(cluster, tmp_path, setting, expected):
    project = Project(tmp_path)
    project.write_file("matplotlibrc", "lines.linewidth: 9")
    imports = f"import matplotlib, recell\n{setting}"
    project.run([imports])
    submission = (
        "@recell.task\n"
        "def get_line_width():\n"
        "    return matplotlib.rcParams['lines.linewidth']\n"
        "print(get_line_width.submit().result())"
    )
    result = project.run([imports, submission])
    assert (result.statuses, result.texts[1]) == (["restored", "executed"], expected)

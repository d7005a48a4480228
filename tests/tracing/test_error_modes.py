"""The warning filters that are part of a task's fingerprint."""

import warnings

import pytest
from IPython.core.completer import ProvisionalCompleterWarning

from recell.tracing.options.error_modes import capture_error_modes
from tests.support.notebooks import Project


def test_filter_of_the_completer_is_no_error_mode():
    with warnings.catch_warnings():
        warnings.resetwarnings()
        warnings.simplefilter("error", ProvisionalCompleterWarning)
        warnings.filterwarnings("ignore", "size changed")
        assert capture_error_modes() is None
        warnings.simplefilter("error", RuntimeWarning)
        assert capture_error_modes().warning_filters == [("error", "", "builtins.RuntimeWarning", "")]


@pytest.mark.parametrize("is_filter_first", [False, True])
def test_deferred_import_under_an_error_filter_reruns_no_task(cluster, tmp_path, is_filter_first):
    cells = ["import numpy", "import warnings; warnings.simplefilter('error', RuntimeWarning)"]
    cells = cells[::-1] if is_filter_first else cells
    cells += ["import os, recell", "print(recell.task(lambda: os.urandom(8)).submit().result())"]
    project = Project(tmp_path)
    expected = project.run(cells).texts[-1]
    for prefix in ("unused = 1\n", "numpy.zeros(1)\n"):
        result = project.run([*cells[:-1], prefix + cells[-1]])
        assert (result.executed, result.texts[-1]) == ([4], expected)

"""State that one task leaves in a library never reaches the next task of its process."""

import pytest

from tests.support.notebooks import Project

SCRIPT = """
import decimal, importlib, logging, operator, tempfile, matplotlib as mpl, numpy as np, recell
from unittest import mock

@recell.task
def change_state(index):
    was_changed = bool({condition})
    {statement}
    assert {condition}
    return was_changed

assert not any(change_state.map(range(6)).result())
"""
HAS_ATTRIBUTE = "hasattr(importlib.import_module('numpy.linalg'), 'scale')"
HAS_FILL_VALUE = "np.ma.array([1.0]).fill_value == -999"


@pytest.mark.parametrize(
    ("statement", "condition"),
    [
        ("mock.patch('numpy.linalg.scale', 1, create=True).start()", HAS_ATTRIBUTE),
        ("operator.attrgetter('ma.core')(np).default_filler['f'] = -999.0", HAS_FILL_VALUE),
        ("mpl.cm.viridis.set_bad('red')", "mpl.cm.viridis.get_bad()[0] == 1"),
        ("logging.getLogger().setLevel(10)", "logging.getLogger().level == 10"),
        ("list(map(vars(np.ma.core)['default_' + 'filler'].update, [{'f': -999.0}]))", HAS_FILL_VALUE),
        (
            "np.lib._iotools.StringConverter.upgrade_mapper(abs)",
            "len(np.lib._iotools.StringConverter._mapper) > 10",
        ),
        ("np.seterr.scale = 1", "hasattr(np.seterr, 'scale')"),
        ("tempfile.tempdir = 'scratch'", "tempfile.tempdir == 'scratch'"),
        ("decimal.getcontext().Emax = 10", "decimal.getcontext().Emax == 10"),
    ],
)
def test_library_state_does_not_reach_later_tasks(cluster, tmp_path, statement, condition):
    Project(tmp_path).run_python("-c", SCRIPT.format(statement=statement, condition=condition))

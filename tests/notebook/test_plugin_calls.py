"""Counting the calls of the functions that a library assigns to the core's modules and classes."""

import subprocess
import sys

import pytest

from recell.tracing.library_state.call_counter import INITIAL_COUNT, get_call_count

SCRIPT = """
import os, gauges
from recell.tracing.library_state.plugins import PluginCalls, record_plugins
record_plugins('pathlib', [gauges.fetch], are_attributes=True)
{before}
calls = PluginCalls()
{during}
print(*calls.find_uncalled_plugins())
"""


def test_every_call_changes_the_count_until_it_is_zero():
    function = eval("lambda: 1")
    counts = [get_call_count(function.__code__)]
    for _ in range(1 - INITIAL_COUNT):
        assert function() == 1
        counts.append(get_call_count(function.__code__))
    assert counts == [*range(INITIAL_COUNT, 1), 0]


@pytest.mark.parametrize(
    ("before", "during", "expected"),
    [
        ("gauges.fetch()", "", "gauges"),
        ("", "gauges.fetch()", ""),
        ("", "os.wait() if os.fork() else os._exit(0)", ""),
        (f"for _ in range({-INITIAL_COUNT}): gauges.fetch()", "", ""),
        ("record_plugins('builtins', [gauges.fetch])", "", ""),
    ],
    ids=["earlier_call", "call", "fork", "saturated_counter", "registered_callback"],
)
def test_plugin_is_uncalled_only_if_all_of_its_calls_are_counted(tmp_path, before, during, expected):
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "gauges.py").write_text("def fetch(): pass")
    script = f"import sys; sys.path.append({str(directory)!r})" + SCRIPT.format(before=before, during=during)
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == expected

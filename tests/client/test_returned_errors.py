"""`result(errors="return")` gives the results of a map beside its failures."""

import pytest

import recell
from tests.support.notebooks import Project

CELLS = [
    "import recell\n@recell.task\ndef invert(x):\n    COUNT('call')\n    return 1 / x",
    "values = invert.map([1, 0, 2]).result(errors='return')\nprint(values)",
]


def test_failures_take_their_places_and_only_they_execute_again(cluster, tmp_path):
    project = Project(tmp_path)
    for call_count in (3, 1):
        result = project.run(CELLS)
        assert result.texts[1] == "[1.0, ZeroDivisionError('division by zero'), 0.5]\n"
        assert (result.counts["call"], result.report["notices"]) == (call_count, [])


def test_failure_of_an_input_is_returned_for_its_dependent(cluster, tmp_path):
    cell = "refs = invert.map(invert.map([4, 0]))\n"
    cell += "print(refs.result(errors='return'), refs[1].result(errors='return'))"
    text = Project(tmp_path).run([CELLS[0], cell]).texts[1]
    assert text == "[4.0, ZeroDivisionError('division by zero')] division by zero\n"


def test_unknown_policy_is_refused():
    with pytest.raises(ValueError, match="errors must be 'raise' or 'return', not 'skip'"):
        recell.RefList().result(errors="skip")

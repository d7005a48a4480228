"""The directives that users add to a batch job."""

import pytest

from recell.formats.job_directives import sets_job_name


@pytest.mark.parametrize(
    ("directive", "expected"),
    [("-J fit", True), ("-N fit", True), ("-N  fit", True), ("-N 2", False), ("-N  2", False)],
)
def test_node_count_is_no_job_name(directive, expected):
    assert sets_job_name(directive) == expected

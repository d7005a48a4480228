import pytest

from tests.fuzzing.campaign import run_sequence


@pytest.mark.parametrize("seed", range(5))
def test_edited_notebook_equals_a_fresh_run(cluster, seed):
    counts = run_sequence(seed, edit_count=5)
    assert (counts["edits"], counts["failures"]) == (5, 0)


@pytest.mark.parametrize("seed", range(900, 903))
def test_edited_notebook_with_opaque_state_equals_a_fresh_run(cluster, seed):
    counts = run_sequence(seed, edit_count=3, is_opaque=True)
    assert (counts["edits"], counts["failures"]) == (3, 0)


@pytest.mark.parametrize("seed", range(1900, 1902))
def test_edited_notebook_with_indirect_inputs_equals_a_fresh_run(cluster, seed):
    counts = run_sequence(seed, edit_count=3, is_indirect=True)
    assert (counts["edits"], counts["failures"]) == (3, 0)

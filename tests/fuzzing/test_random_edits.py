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


@pytest.mark.parametrize("seed", [2900, 2904])
def test_edited_notebook_with_urls_magics_and_widgets_equals_a_fresh_run(cluster, seed):
    counts = run_sequence(seed, edit_count=3, is_external=True)
    assert (counts["edits"], counts["failures"]) == (3, 0)


@pytest.mark.parametrize("seed", [3900, 3924])
def test_notebook_that_partners_import_and_edit_equals_a_fresh_run(cluster, create_cluster, seed):
    partner_cluster = create_cluster(stores=1, workers=1)
    counts = run_sequence(seed, edit_count=4, partner_cluster=partner_cluster.cluster_file)
    assert (counts["edits"], counts["bundles"], counts["failures"]) == (4, 2, 0)

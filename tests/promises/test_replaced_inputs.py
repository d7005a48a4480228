"""A short run of replaced_inputs.py."""

from tests.promises.replaced_inputs import check_replaced_inputs


def test_checkpoints_have_the_printed_values_while_inputs_are_replaced(create_cluster, tmp_path):
    runs, violations = check_replaced_inputs(tmp_path, create_cluster(), duration=15, user_count=3, seed=0)
    assert violations == []
    assert sum(run["status"] == 0 for run in runs) >= 4
